# Trimming left each replica behind in a different index

## Found by
The simulation: seed 300053 of 5ebdb26, with `--load erasure`.

## How it showed
Another program filled the log nodes' disks, and then every machine lost power. A partition's three replicas opened at 707.824.665, 633.645.765 and 827.624.675.
Each lacked trimmed commits of a different index, and waited for a peer to copy. None was ready again.

Real processes did the same. Each of three replicas had `--apply-delay` in another index, the log's disk had no room for an archive, and all three were killed.

## Cause
The trim point took each index's second newest checkpoint, which may be of a different pair of replicas for each. A replica can only go on if it reaches the log in all three.
The log's 30 s of slack and its archive would usually hide that, and full disks take both away. Drains and moves counted their successors in the same way.

## Fix
A partition's points form a chain. The old point is now only the next aim, and is allowed once two replicas have each reached it in all three indexes. Drains and moves wait for two such replicas.

A new leader does not know the last point. It is at most the second newest checkpoint of each index, with a silent replica counted as the newest, so the chain starts there.
If too many are silent for that, it waits 30 s for earlier points to have had their effect. Either way it waits to hear a log node, and starts no lower than those report having trimmed.

`forget` and the removal of kept copies count ready replicas, and an erasure takes the least of all checkpoints, so they did not have this mistake.

## Test
`plan/tests/trims.rs`. Two older tests expected a point that only one replica had reached, or a checkpoint that fell. They now expect the chain's.

## Cost
With three or more replicas, the log is trimmed up to one checkpoint later, about 5 s. Trimming pauses when a replica that had reached the point is lost, until another reaches it.
After a change of leader it pauses for 30 s if two replicas of a partition are silent (one, if `replicas` is 1). Heartbeats have one more field.

## What failed
Taking the best pair at each moment was dropped before it was written. Pairs that are up in turn allow 10.10.90, 90.10.10 and 10.90.10, and the log is trimmed to 90.90.90.
Allowing the old point only at moments when two replicas reach it would never trim while each trails in another index.
The first fix trusted the ready replicas' checkpoints after those 30 s. Two that stayed behind in one index could then still strand all four.
The second used the log nodes' word only after that wait. An independent test of it pointed out that a wiped replica is not silent, and yet has lost the point that it had reached.
With four replicas, a unit test then showed a point that left behind the only one able to go on. It was not tried on real processes.

## A point that the log had yet to act on
The log nodes report what they have trimmed, which trails what they were allowed to. So a new leader still started too low if a replica that had reached the last point
was wiped in that time. A unit test showed it with four replicas: the old point was 10.10.90, the new one 90.90.10, and no replica reached both.

Two replicas had reached the old point, so after one wipe it is at most the *newest* checkpoint of each index. For its first 30 s a leader now counts a wiped replica as it
counts a silent one: it aims for that newest checkpoint, or for nothing if a replica is silent too. After that the log nodes' word covers the old point.
With only two replicas both are in every point, so nothing changes. No format or message changed.

The test is `a_new_leader_keeps_to_a_point_that_the_log_has_yet_to_act_on_although_a_replica_was_wiped`. Two older tests expected a new leader to trim at once beside
a silent replica, which it can't tell from this case. They now wait for 30 s.

It costs a partition with three or more replicas in the map one more checkpoint after a change of leader. If one of them is silent, trims, drains and moves wait for 30 s.

Two other designs were dropped. Keeping the point in the map's Raft log needs a new format and several entries a second. Having log nodes report the highest point that they were
told fails when the one that was told dies with the leader, as it often will.
