# A no outweighs a yes

## The problem
The fence passes on one shard's yes. A shard with a disk from before a recovery, or one that was named as off, says yes wrongly. Replaced voters then
[served beside it](bugs/old-shard-disk-second-cluster.md), with the forced voter and the other shards in plain reach.

## The options
Only the last was built. The others' costs are reasoned.

| Option | Why not |
| --- | --- |
| Every write and barrier needs most shards' yes | It also covers cuts. But a search would call half the shards of the cluster, and writes would stop with a voter and half the shards down, where one shard is enough today |
| The map's leader looks for a later era now and then | Woken voters answer barriers at once, before any leader has looked |
| Any node in a later era stops the log | A recovery that was forced by mistake on one voter, with no shard, would stop a healthy cluster |
| Each voter asks around, and serves only while its last round is under 3 s old | Chosen |

A cut hides a recovery as a pause does, which [was missed at first](bugs/mended-cut-beside-old-shard-disk.md).

A round costs one call for each other voter and each node that is down. The round after a start or a pause calls every node.

One shard with an old disk, in a cluster of one shard, looks just like a recovery by mistake: the forced voter says no, and every shard says yes.
So the forced voter also says whether a shard has ever followed its era.

## What is left
Replaced voters that reach a shard with a wrong yes, and no node that knows of the recovery, are still a second cluster. Asking most shards would end that only
where most shards are on the other side, so it was not worth its cost. A machine whose clock stands still through a pause gets up to a second before its next round.
