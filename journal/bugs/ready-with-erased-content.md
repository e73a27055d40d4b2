# Nodes were ready with erased content

## Found by

Independent tests of the store, of the operator's tools, and of a record of clients' requests.

## How it showed

A drained shard that restarted on an old disk kept a sealed filing for good. A log node that was paused through an erasure
was `ready` for 2 s before its archive was clean. A shard that was cut from the leaders, but not from another voter, went on
serving from files that an erasure had passed over. A test of the first fix found that a drained shard which was paused, and not restarted, still came back ready with its files.

## Cause

Each asked which erasure had finished only at a start or after a silence, and a shard with no partition never did.

## Fix

Any voter now answers that question, and a node takes the newest answer. A log node asks every second, and
is ready only on an answer from the last 10 s. A shard asks while the map has it down. One with files and no
partition keeps asking, and gives them up first if an erasure has finished that they have not been through.

`erase --wait` also waits for each node that the gateway sees at work.

A later test of the core found a shard `ready` with erased content in the copy of a partition that it had left. The first fix had
allowed that, since two traders that each waited for their copies to go would wait for ever. Now such a shard is not ready until the copy
has gone, and asks that partition's unready replicas whether they are up to date. The copy still goes only once two others exist.

## Test

In the simulation: `a_drained_shard_that_starts_on_an_old_disk_cleans_itself_first`,
`a_drained_shard_that_was_cut_off_through…`, `a_log_node_that_was_cut_off_through_an_erasure_cleans_itself_first` and
`a_shard_that_is_cut_from_the_leaders_alone_cleans_itself_when_an_erasure_finishes_without_it`. For kept copies,
`traders_that_miss_an_erasure_are_ready_only_once_their_old_copies_have_gone`.

## Cost

One small call a second from each log node to each voter. A node that an erasure passes over learns of it within a second,
not at once. A shard with an unerased kept copy serves 5 s later, or once the partition that it left has two replicas again.

## A false alarm

Seed 300368 of the erasure load found sealed batches on a log node with an old disk. The node had been down for 3 s, so the map still had it as ready, and the
check searched its disk in the instant of its start. Neither the node nor `/v1/status` said that it was ready. The check now searches each disk at the moment that
its node says so, and `a_log_node_that_restarts_on_an_old_disk_before_the_map_misses_it_cleans_itself_first` holds the status to the same.

## What failed

Taking a shard out of service whenever it cannot ask the leader was dropped, since one cut link would then stop a partition
that has one replica.

At first a shard too believed only a majority of the voters. That passed a scenario with five, and failed on real processes
with three, where the two leaders are a majority. Any one voter's word is enough to show that an erasure has finished.

The fix for [cut links](cut-from-the-leader.md) then broke this one's test. A shard that is cut from the leaders now stays up through another voter, so the erasure
waited for it without end. A leader now counts a shard as away after 30 s of silence, and every shard asks the voters each second, not only while it is down.
