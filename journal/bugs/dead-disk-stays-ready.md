# A shard whose disk hung or was read-only stayed ready

## Found by

An independent test of failing disks.

## How it showed

The shard was `ready` for all of 150 s while it could save nothing. The spare stayed idle, the log was not trimmed, puts were
refused from 105 s on, and an erasure never finished.

## Cause

Readiness never looked at the disk, and the map replaced only silent or draining shards.

## Fix

`health.rs` probes the disk and follows the work that is being retried. After 10 s the shard reports that its disk fails. It
then counts as no copy, is replaced 20 s later, and is away for an erasure, which it must carry out before it serves again.

## Test

`a_spare_takes_over_from_a_disk_that_refuses_writes_and_an_erasure_goes_on_without_it` in the simulation, and
`a_replica_whose_disk_fails_is_no_copy_and_serves_only_if_no_other_can`.

## Cost

One small sync every 2 s on each shard.

## What failed

Having the shard stand down by itself was dropped before it was written. Two replicas on one failing volume would both have
stopped, and an only replica would have left its successor nothing to copy. The leader decides, and leaves a partition's last
one serving.
