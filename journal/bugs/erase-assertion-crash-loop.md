# A shard that restarted during an erasure aborted at every start

## Found by

An independent test of disk faults.

## How it showed

A disk failed its writes while an erasure was cleaning, and the shard was restarted just after it recovered. It then aborted up to 12 times in a row, on the assertion
that the erasure's cut had been saved and passed.

## Cause

A merge saves the last checkpoint again with the newest holds, and with a floor no later than that checkpoint. After a restart, records older than those holds were ignored whole, so
the floor stood still while checkpoints went past the cut. The shard waits only for the checkpoint before it erases.

## Fix

Every record raises the floor, and only its holds are ignored if they are old. A step of erasing waits for the floor instead of asserting, which also serves manifests that are already in that state.

## Test

`an_erasure_waits_for_the_floor_of_a_store_that_restarted_from_an_old_checkpoint` in the store's tests, which hit the assertion before the fix.

## Cost

None.

## What failed

Nothing.
