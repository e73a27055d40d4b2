# Status showed three ready voters while there was one

## Found by
An independent test of the log.

## How it showed
After `voters 1` and then `voters 3`, the first status had three ready voters. Emptying the first one's disk at that moment lost the log.

## Cause
The map marks a newcomer as a voter before any group has it. A node then judged itself by Raft's `ready`, which a retired voter keeps for good.

## Fix
A voter that is to stay is ready only when every group's applied roster has it in every half. Those rosters must be no older than the
ones that its barriers have seen, for a node that was cut off when it was retired. Status tells the node that it asks about a voter,
since the gateway can have the new map before the node does.

## Test
`voter_changes::voters_that_are_called_back_show_as_ready_only_once_a_disk_may_be_lost`.

## Cost
A voter that is let go without a drain shows as `catching_up` from its leaving the first group until the change ends.

## What failed
Nothing that was tried.
