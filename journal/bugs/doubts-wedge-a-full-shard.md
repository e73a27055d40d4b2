# The doubts of a seal by filter wedged a full shard

**Found by** a tester, a model, on real processes.

**How it showed.** Short filings filled a disk. Nearly all were sealed by filter during a refill, and settled as sealed. Puts stayed refused.

**Cause.** The reserve had [room for tombstones](deletes-wedge-a-full-shard.md), but not for veils and doubts. So the deletes could not be saved, and freed nothing.

**Fix.** For each text, the reserve also has room for a veil, its mark, a doubt and its settlement.

**Test.** `full_disks::a_seal_by_filter_frees_a_full_disk_once_its_doubts_are_settled` and `a_seal_by_filter_frees_a_full_disk_of_filings_that_have_no_tokens` in the simulation. Both failed before.

**Cost.** 256 bytes of free disk for each filing.
