# A split stayed in `retiring` when a child lost a shard and the leader changed

## Found by
A model. It was a known issue of 0.4.0.

## How it showed
With two replicas and no spare, the parents never retired, and the child kept one replica.

## Cause
Only the former leader knew what the lost shard had saved. The parents waited for a second copy that only their own shards could make.

## Fix
Once every child has a replica that can follow the log, a child that is short takes a retiring parent's shard. That shard keeps its old copy until the parents retire.

## Test
The map's `parents_retire_when_a_child_loses_one_of_two_shards_and_the_leader_changes`.

## Cost
The shard needs room for both copies.
