# A shard was drained while it kept a needed copy

## Found by

An independent test of the log.

## How it showed

A shard that a trade had just moved showed as `drained`, while the partition that it had left had one whole replica. Stopping
it and losing one disk lost that partition.

## Cause

The map did not know of the copies that shards keep.

## Fix

Shards report every partition that their disks have. A draining one keeps its place until all of those are covered without
it.

## Test

`a_drain_waits_for_the_partition_that_a_trader_left`, and
`a_trader_is_not_drained_while_the_partition_that_it_left_needs_its_copy` in the simulation.

## Cost

Such a drain lasts until the trade ends. One of a shard that the leader has never heard waits until every partition is
covered.

## What failed

Nothing.
