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

RESULTS

## Left as it is

The map gives only the oldest checkpoint of all. If that replica is already beyond the archive's reach, the archive goes on filling its room for up to a day, to no use.
An archived batch is read whole, even for one partition's slots.
