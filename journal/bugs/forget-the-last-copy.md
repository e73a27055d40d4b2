# `forget` accepted a partition's last copy

## Found by

An independent test of the log.

## How it showed

A partition's only shard was down, and an empty one was waiting to copy from it. `forget` took the first off the map, which
invites discarding its disk.

## Cause

It counted the shards that were given the partition, whether or not they held anything.

## Fix

It refuses a shard that may have a copy, in use or kept, of a partition with no ready replica.

## Test

`a_shard_is_forgotten_only_once_its_partition_has_a_ready_one`, and the story of a trader after it.

## Cost

While all of a partition's replicas are down, none can be forgotten.

## What failed

Nothing.
