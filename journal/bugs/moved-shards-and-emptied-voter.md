# Moved shards and an emptied voter waited for each other

## Found by
A tester, a model, on e40569fe.

## How it showed
All shards restarted at new addresses while a voter was emptied or down. Every request then got 503 until `admin adopt`.

## Cause
A newcomer needs every voter or one listed shard. The voter was a newcomer itself, and no shard was at its listed address.

## Fix
From level 8 on a shard keeps the random numbers of its last starts, and sends them until it has joined. One whose start the map has on record is a listed shard at any address. A forgotten shard's folder matches no record, so it still can't answer for the fence.

## Test
`lasting_faults::shards_that_have_all_moved_join_beside_a_voter_that_is_emptied_or_down`, in the simulation.

## Cost
One small write at each start. A folder that has never been ready at level 8 still needs every voter, or `adopt`.
