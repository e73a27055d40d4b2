# Old tombstones leave the segments

## The problem

Tombstones stayed in the segments for ever, at 93 bytes for a filing deleted in all three indexes. A soak projected 24 GB a day for a shard at the target load. They also counted as data that should be cached, added a
Bloom filter with each file, and counted as live bytes. So with seven days' deletes, merges put up with 51-64% dead rows in place of 15-24%. Counting them as neither live nor dead mended that, and made merges write ten times the bytes.

## The hard part is opening

Deaths are not stored, so a row whose tombstone is out of sight comes back to life at a restart. Entries are also built from all of a document's tombstones.

| Option | Outcome |
| --- | --- |
| Look every row's key up in the cold store | Rejected on paper. Opening would load every filter: 3 GB after seven days at full size |
| Drop a tombstone from its segment once its document has no entry | Wrong. Dead rows outlive the entry, in older files |
| Store the deaths | It mends dead rows, but a live document's entry still needs its tombstones, and checkpoints would touch old files |
| Load an entry's tombstones when first needed | It puts a read of the disk inside the entry's lock |
| **A warm file for the documents that may have a row, and copies in the segment of a reviving put** | Chosen. A segment's tombstones up to one commit are then plain garbage |

We first meant a reviving put to copy the tombstones from its entry. The entry may have dropped one in favour of a later one that is not saved yet, so they come from the files.

## Commits

A tombstone has a commit, for holds and waivers. Keeping all three makes a filing about 35 bytes, and dropping them 17.

- Moving only what is older than every hold would let one legal hold keep a year's tombstones in the segments. So tombstones past the floor move anyway, and keep their commits while a hold needs them.
- A waiver can be older than every readable commit, and asks whether a seal came after it. That matters only for a version from before the waiver, so a pass waits until all three indexes are past every waiver's time.

## The files

| Choice | Why |
| --- | --- |
| System calls and a checksum a block, not a mapping | A page fault anywhere makes every search verify what it reads again |
| Stacks by range of keys, not levels over all keys | A merge needs room for a 32nd of the store, with no trimming of inputs. A split of a partition can drop whole stacks |
| Keys as differences | 13.4 bytes at 18 million. A shared prefix for each block would be about 14.3, by arithmetic |
| Thresholds that follow the store's size, from 32 tombstones up | Every test cluster with a few deletes uses the cold store, and the simulation needs no setting |

The first version made a pass only when enough new tombstones had come. After a mass delete, the warm file then stayed large for as long as nothing else was deleted. Now a pass is also due once it has twice the documents that could need it.

## Results

[The internals page](../docs/internals/tombstones.md#measured) has the runs. 18.2 million filings take 16.9 bytes of disk each and 1.76 of memory. Searches cost 4% more, the same and 1% less. Writes cost 2-8% more at full speed, and 1.5-10.6% more at 150 a second.
Opening is the same. Passes and the stacks' merges took 2.4 µs a deleted filing while the store was aged at about 130,000 a second.

The files were in memory, so the one look-up in a hundred that passes a filter cost no wait for a disk. That, and a store of billions, have not been measured.

A cluster of 2a2edf87 with 40,000 deleted filings went from 3.76 MB to 0.73 within 15 s of its upgrade, and reported every delete.

## What is still unbounded

The filters: 0.46 GB a day for a shard at the target load. Dropping the oldest files' filters would leave 0.16 bytes a filing, and cost each new id a read of the disk, which applying would have to make in batches.

## The audit log

It took 44 bytes for a delete in each index, or 68 GB a day, since both of a change's events listed every id. With random ids of ten characters:

| Form | Bytes |
| --- | --- |
| Listed twice | 31.0 |
| Listed once. The outcome repeats its line's first entry | 16.2 |
| The same with zstd | 5.6 |

The outcome `not saved` still lists all, since it takes entries back and is rare. The node rotates the file itself, because copying and truncating it from outside loses lines.

No cap is possible while every delete keeps a record, so the node removes nothing. We rejected logging only a count for writers' large batches: after a forced recovery, the audit log is the only record of the lost deletes.
