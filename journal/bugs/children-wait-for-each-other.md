# After a recovery that forgot a split, the children waited for each other

## Found by
A model that tested splits on real processes.

## How it showed
An old parent gave its partition's basis while the map was set back. After the switch its children stayed `catching_up`, and searches got 503.

## Cause
A replica hands over before it copies. It compared itself only with its own partition's ready replicas, and all of those were waiting to hand over too.

## Fix
It compares itself with whichever shard it would copy: a ready peer, or else the parent.

## Test
`splits::children_hand_over_to_a_parent_that_a_recovery_chose_while_their_split_was_forgotten`, in the simulation.

## Cost
None.
