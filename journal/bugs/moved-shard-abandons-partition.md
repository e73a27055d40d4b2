# A shard that moved early was given another partition

## Found by

A sweep of 1,500 new seeds of the simulation, of which nine failed.

## How it showed

With one replica, a shard moved to a new address within seconds of its first writes. It became a surplus replica of another
partition, and its own was never served again, though the log had everything.

## Cause

Only a checkpoint says which partition a folder holds, and the first came after 5 s. The planner repaired no partition that
had no ready replica to copy.

## Fix

A new replica checkpoints as soon as it has caught up. Shards tell the leader while the log still starts at commit 1, and a
spare or surplus replica then fills such a partition from the log.

## Test

`a_shard_that_moves_soon_after_it_was_first_ready_keeps_its_partition` and
`an_empty_machine_takes_the_place_of_a_partitions_only_shard_while_the_log_is_whole`, in the simulation.

## Cost

A shard that moves before its first checkpoint leaves its partition unserved for 30 s.

## What failed

The earlier checkpoint shifted the timing of two other scenarios, and each showed a weakness of its own.

A filling shard took puts without end: a checkpoint that did not fit left the space free, so the reserve was never reached.
Unsaved rows now count as taken.

In a crowd of 40 empty replicas, one source served 10, where the scenario allows 9. Over eight seeds the most was 5 to 9
without the change and 4 to 10 with it. Choosing sources in turn gave 5 to 9. Half a second between a source's loans gave 3
to 5 over sixteen seeds, and was kept.
