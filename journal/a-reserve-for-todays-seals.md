# A shard's reserve, and shortages that pass

## The problem

At 30,000 writes/s into each index, puts were refused in all three for 1 to 4 s, in 21 of 180 windows. Shards had 5-7 GB free beside 19 GB of files, on disks of 24 GB. The message was not captured, and would have named no node.

Arithmetic explains it. For ten million filings the reserve was 5.8 GB, and up to 0.7 GB of unsaved and awaited puts came on top. Any dip in free space then crossed it.

| Room for | Before | Now |
| --- | --- | --- |
| Doubts and decisions | 256 bytes a text: 2.56 GB | 110 for the doubt: 1.1 GB |
| Tombstones | 0.96 GB | With the decisions 1.48 GB, shared with the next row |
| Rewriting the largest file | 1.7 GB | 1.7 GB |
| A quarter of the margin | 0.6 GB | 0.6 GB |
| In all | 5.8 GB | 3.4 GB |

In the simulation's files, a rule's doubt took 107 bytes, and a decision with its tombstone 83.

## What changed

- **Deletes and rewriting share their room.** With a part *f* of the rows deleted, the deletes take *f* of theirs, and the most wasteful file has at most 1 − *f* left to write. A rule's doubts free nothing, so they come on top.
- **Filings that are withheld already need no doubt,** so a mass seal does not ask for its room twice.
- **A dip is forgiven for 10 s.** The shard follows the sum of the free bytes and its own files, which merges and slow removals lower only for a while. Up to one file's room of such a dip counts as free.
- **Its own growth counts at each commit,** not five times a second.
- **The garbage limit is halved before the reserve is reached.** For short filings it had been halved at 3 GB free, long after puts were refused.
- **The refusal, the status and the shard's log** give the shard, its reserve and what it lacks.

## What failed

| Try | Result |
| --- | --- |
| 104 bytes for a doubt, from adding up its fields | It takes 107 |
| Forgiving a dip whatever the store does meanwhile | A 3 MB disk took 10,000 filings in 2 s on that credit, and then had no room for their seals. The credit now ends once the store has grown by a quarter of the margin |

Waiting 10 s before reporting any shortage was rejected, since puts would spend the reserve in that time. So was letting one replica with room do for a partition: the log is trimmed only once two have a commit.

## Against other programs

A disk that another program has filled can't save the deletes that would free it. c8f17e59 kept a file `ballast`, of the room to seal but at most 320 MiB, and emptied it when deletes found no room. That passed the test of this bug.
An eighth of the store was too little, since the store takes a file's dictionary to belong to its rows by their numbers of words.

**It was taken out again.** It doubles what a small store takes of its disk, which probably failed two tests of retention, and two of erasure needed a shard that stays stuck. A program that goes on writing takes what it frees anyway.
A ballast only for stores of over a gigabyte would avoid the first cost, and is untried.

## Not measured

All of this was tried in the simulation, on disks of a few megabytes. No run at the full rate has been made since.
