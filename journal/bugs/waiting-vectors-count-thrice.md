# Puts were refused while two thirds of a shard's disk were free

**Found by** a rerun of the script `full_disk_never_frees`, which gave no verdict.

**How it showed.** While the token index lagged by 5 s, puts got 429 after 160 MB. The disks of 500 MB ended with 351 MB free.

**Cause.** A shard counts [the puts that wait in the log](deletes-wedge-a-full-shard.md) as taken, at three times their size. That factor is for short texts. Vectors are stored as they come.

**Fix.** Each index has its own factor.

**Test.** `full_disks::vectors_that_wait_in_the_log_are_not_refused_while_the_disk_has_room_for_them` in the simulation, which failed before.

**Cost.** None.
