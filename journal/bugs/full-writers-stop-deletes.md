# An index with 4,096 writers took no write after a forced recovery

**Found by** a tester (a model), with `full_writers_stop_deletes`.

**How it showed.** Every write was refused for too many writers, deletes included.

**Cause.** The stand-in `forced-recovery` counted against the limit, as those of a restore did.

**Fix.** Stand-ins do not count. Ticks of earlier releases replay as before.

**Test.** `a_recovery_takes_no_writers_place`, in the sequencer.

**Cost.** None.
