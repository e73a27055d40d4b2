# Copies follow their disks, and return to their zones

## The problem

The map knew a shard only by its address. Six shards started at new addresses were all given other partitions, and a shard
whose disk held another partition took that for damage and wiped it: swapping two pairs of disks lost a partition in seconds.
Zones were weighed only when a shard joined or a voter died, so 3 x 2 shards started in zones a, b, c, a, b, c had both
copies of a partition in c, and voters that had left a zone never went back.

## Disks

| Option | Verdict |
| --- | --- |
| Refuse a disk of another partition | Safe, but a cluster at new addresses stays down until someone edits the map |
| Give each disk an id, and key the map by it | Changes the stored map, and an empty disk must still inherit by address |
| **The shard claims the partition in its manifests** | No stored state. Old disks already say what they hold |

A claim must not undo a move that the leader made on purpose. So a shard claims only when it starts, or when the partition
that it left has no ready replica. Its first heartbeat goes out before it has read its disk, and says so.

## Zones

With no spare shard, a crowded partition can only be mended by taking a replica out of service.

| Option | Verdict |
| --- | --- |
| Only place well, and report the rest | No order of arrival is known in advance, and a zone can change at a restart |
| Move one replica, and let repair move another back | Repair picks the replica that has just moved, as it is not yet needed there |
| **Trade two replicas in one change of the map** | Needs no memory of a move under way. Each partition is one short for one copy's time |

With two replicas a trade leaves one, and losing that disk would lose the partition. So the shard renames the store that it
leaves and keeps it until the partition is whole. The price is room for two copies; on a nearly full disk the old one goes early.

Pairwise trades reach the best spread whenever every zone has enough shards. The planner's test tries 200 placements of each of
five clusters.

**A wrong guess.** One partition of a large test had eight slow machines, and we blamed dealing in order of joining. But the
deal goes round the partitions, so those that join last land on different ones. The cause is not known, and the map has no
measure of a machine's speed.

## Thin links

Records, batches and copied files each had a fixed time for the whole message. A time in proportion to the size needs a guess at
the slowest link, and a reader does not know the size of a reply. Instead a transfer waits while it hears from the peer.

The first version waited only while a message over 32 KiB was arriving. A shard on 1 Mbit/s then failed to catch up on 440 idle
commits: short replies from three voters for three indexes queued for longer than a round, and each round asked again. Any bytes
now count, and the server always answers a transfer, which bounds the wait. Copying 7 MB at 1 Mbit/s takes 57 s, the link's own time.

## Scrubbing

`POSIX_FADV_DONTNEED` does not evict mapped pages, and every segment is mapped, so scrubbing reads with `O_DIRECT`.
A page that is read ahead causes no major fault, but on ext4 its blocks are counted before it can be seen, which a test shows.
Where a probe finds that they are not counted, nothing is read ahead.

## Does the simulation find these faults?

Each fix was switched off in turn, under `tidemark-sim seeds`.

| Switched off | Seeds that fail |
| --- | --- |
| Nothing | 0 of 120 |
| Transfers | 9 of 120 |
| Trades and the return of votes | 1 of 120 |
| Claims and kept copies, judged by answers and readiness alone | 0 of 120 |
| The same, with a look at the moved disk | 8 of about 290; none with the fix |

Most runs are too short for the log to be trimmed, so a wiped shard replays it and nobody notices. Hence the look at the disk.
Few seeds have zones, several partitions and a move together, so the planner's own tests carry most of the weight there.
