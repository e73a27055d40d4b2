# `erase --wait` waited for ever for a partition with no replica

## Found by

Independent tests of the store and of the operator's tools.

## How it showed

With a partition's only shard down, the command was still waiting after 165 s, and named neither partition nor shard.

## Cause

It gives up a minute after it first sees a shard that is away, but an erasure listed no nodes until it began to clean them.

## Fix

Before that, an erasure lists as away the shards that are down of each partition with no ready replica.

A later independent test of shards found the same wait once the dead one of two replicas had been forgotten, since no list has it then. The command now also counts
each partition's live shards in the status.

## Test

`an_erasure_that_waits_for_a_partition_names_its_shards` in the simulation, and `the_command_gives_up_when_a_needed_replica_has_been_forgotten`.

## Cost

None.

## What failed

The count first ran from the erasure's beginning. A test of that fix found that the command then gave up while commits were still expiring, when no node is
listed, and also for a shard that was only rebooting. It now leaves that phase out, and names the partition.
