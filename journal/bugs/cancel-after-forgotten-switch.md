# A split that had served could be cancelled, and then switched all the same

## Found by
A model that read the code of splits. A test of the map's rules then showed it.

## How it showed
A recovery set the map back to `filling` after the parents were gone. A cancel succeeded, and the map later switched to the children by itself.

## Cause
The cancel went by the map alone.

## Fix
It waits until the running nodes have reported, and is refused if a child has served and a parent has no ready replica.

## Test
The map's `a_split_that_has_served_is_not_cancelled_on_a_map_that_was_set_back`.

## Cost
A cancel waits up to 4 s after a change of leader or the loss of a node.
