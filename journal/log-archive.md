# Keeping the log for a replica that is away

## The problem

The log was trimmed 30 s after every *live* replica had checkpointed it. So one that was away for about 35 s threw its files away
and copied its whole partition. On 379 machines, all 16 that were cut off did.

## The options

Only the last was built. The figures against the others are arithmetic, at 30,000 writes/s into each index.

| Option | Why not |
| --- | --- |
| Trim later | Untrimmed records are in Raft's state. An hour is about 500 MB of deletes in each index, in every voter's memory and in a snapshot every 2,000 commits. Each batch's layout adds up to 8 bytes a put. A start reads every untrimmed batch: 100 GB an hour. And the leader's disk would set the limit for nodes with smaller ones |
| Longer relays on peers | They are in memory, and a shard's disk is the one that is short |
| Copy only the files that differ | Replicas merge at different times, so they share no files |
| **Each log node archives what it trims** | |

The archive can be simple because nothing depends on it. Two replicas of every partition have all that it holds, so it needs no agreement
and no repair, and each node drops its oldest commits whenever it wants the space. A file of batches is only renamed, so archiving writes nothing but the records.

It also made the slack simpler. Raft's state used to wait for the slowest live replica, which could end in refused deletes. It now waits for nobody.

## Details that were easy to get wrong

- A record is trimmed in Raft a moment before a node archives it. A replica that asked just then would have given up and copied. So the node also
  answers from the records that it has yet to archive.
- A node that was down during a forced recovery may hold another history. A replica takes only records that follow from its own hash.
- The archive names files by number, and numbers began again when the batch store was empty. They now go on from the archive's.

## Measured

One run, with everything on one virtual machine of 8 cores: a log node, a gateway, the writers, and three replicas of one partition. It grew from 1 to
over 2 million documents of the stand-in, under 15,000 writes/s into each index, which is a partition's share of the full rate. One replica was killed for 10 minutes.

| Minutes away | 2 | 4 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- | --- |
| Archive, MiB | 1,331 | 3,020 | 4,740 | 6,397 | 8,149 |
| Raft's files, MiB | 95 | 96 | 89 | 98 | 87 |
| The log node's memory, MB | 312 | 312 | 335 | 329 | 326 |

It was ready 148 s after its start, and copied no file. That is 750 s of writes, at five times their pace, with every core of the machine busy.
No search was missed, and no checked answer broke a promise. While it was away, every write was acknowledged within a second (p99 in each 10 s).

The run was spoiled in one way: the three shards shared a disk of 16 GB, which filled during the replay. Puts were refused for about 40 s, until a second replica was stopped
and removed to make room, and again briefly when the disk was 94% full. So it does not show that a return leaves writes and searches undisturbed.

Replaying is bound by applying and merging. For an absence of hours a copy would be quicker, but nothing makes that choice yet: emptying the shard's folder does.

## Left as it is

The map gives only the oldest checkpoint of all. If that replica is already beyond the archive's reach, the archive goes on filling its room for up to a day, to no use.
An archived batch is read whole, even for one partition's slots.
