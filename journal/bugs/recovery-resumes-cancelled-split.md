# A forced recovery brought back a cancelled split

## Found by
A model that read the code of splits. The simulation then showed it.

## How it showed
The surviving log node had missed the cancel. After the recovery the split went on, and switched.

## Cause
Only the map knew of the cancel.

## Fix
Each shard that sees a cancel notes it in its file `cancelled-split`, and cancels again if a later recovery brings that split back.

## Test
`splits::a_cancel_outlives_a_recovery_from_a_log_that_lacks_it`, in the simulation.

## Cost
At first, a shard that was down through both a recovery and the start of a like split cancelled that one too. The map now knows whether its splits have changed since the last recovery, and refuses such a cancel.
That took no new format, where a random id for each split would have. A shard that sleeps through a second recovery as well, forced during the new split, still cancels it.
The test is `a_shard_that_slept_through_a_recovery_cancels_no_new_split`.
