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
A shard that was down through both a recovery and the start of a like split cancels that one too, and says so in its log.
