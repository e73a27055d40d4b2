# A view is a number, not a set of files

## The problem

Each index commits 25 to 50 times a second, and every commit must stay readable for a minute, or for days under a hold.
So some thousands of views are readable at once, while compaction rewrites the files beneath them.

The usual design makes a view a reference-counted list of segments, as Lucene's searchers are. Its users report both ways
for that to fail. A leaked view grew 15 GB of data past 60 GB ([astra 989](https://github.com/slackhq/astra/pull/989)), and
cleanup removed files under a running scan ([lance 6607](https://github.com/lance-format/lance/issues/6607)). A list of
files also means nothing to another replica, so failover could not name the same view.

## The options

1. **Pin files.** A view keeps the segments that it was opened on.
2. **Pin rows.** Each row has the commits at which it was born and died, and a merge keeps the rows that a readable commit
   sees. The newest segments then serve every view.

We built the second. To price the first we listed the store's folder five times a second, and added up every file that had
existed in the last 30 or 60 s. That is what views of that age would pin under the same merges. It overstates a little, as
our files also hold a minute of dead rows (about 7%), and it leaves out the small segments in memory, which each view would pin too.

One partition, 2.5 million documents, 3,750 writes/s per index, six minutes of `cargo bench -p tidemark-store --bench partition`.
The documents took 3,940 MiB when freshly loaded.

| Files on disk, MiB | Range of samples, after two minutes | Peak | Peak over live data |
| --- | --- | --- | --- |
| **Rows pinned for 60 s (built)** | 4,530-4,990, merges' outputs included | **5,490** | **1.4** |
| Files pinned for 30 s | 5,160-6,720 | 6,930 | 1.8 |
| Files pinned for 60 s | 6,630-7,770 | 8,070 | 2.0 |

With rows pinned, the cost does not depend on who reads. A search registers nothing, so nothing can leak. A hold costs the
rows that were alive at its commits and have died since, which is at most one more copy.

## What followed from it

**Deaths are not stored.** The plan was a manifest with a death stamp for each dead row, which grows with the garbage and is
rewritten at each checkpoint. But a row dies only when its document's next version is born or a delete covers it, and both of
those are in later segments already. If the next version has been compacted away, the derived death comes too late, but only by
commits that nobody can read. A checkpoint is therefore one new file and a list of file numbers.

**Only neighbours merge.** The first sketch kept each version's segment and row in the document table. Every merge would then
rewrite millions of entries while searches on the old segments still needed the old ones. With segments in commit order, a birth
names the segment, and merges leave the table alone. The one race left is a row that dies during a merge, which is how Lance lost
deletes ([lance 6653](https://github.com/lance-format/lance/pull/6653)). Each segment lists its deaths, and a merge replays the
end of that list before it publishes.

**A search checks its commits twice.** It holds its segments, but the table is shared and forgets. Registering each search would
bring back the leak. Instead the floor is published before anything is forgotten, and a search that finds its commit expired at the
end is refused.

**How eagerly to merge.** The run above merged for three-fold growth and allowed 10% garbage. It wrote 39 MiB/s, about eight times
what came in, and on a full cluster keyword compaction took 4.3 of the shards' 48 cores. We had assumed that segments were dear to
search. They are not: with 19 and 24 keyword segments the stage took 743 and 734 µs, and runs differ by more than that. A simulation
of the policy gave, for the keyword index of 5 million documents:

| Growth | Garbage allowed | Rewrites on disk of each new row | In a bulk load | Rows kept over live rows | Files |
| --- | --- | --- | --- | --- | --- |
| 3 | 10% | 5.8 | 2.5 | 1.14 | 10 |
| 7 | 10% | 4.8 | 1.4 | 1.15 | 12 |
| **7** | **15%** | **3.7** | **1.4** | **1.20** | **13** |
| 7 | 20% | 3.2 | 1.4 | 1.28 | 12 |

Favouring old files, as log-structured file systems do, changed nothing (5.94 against 5.95). We took the most garbage that keeps the
stand-in under 2,000 bytes a document. Measured on 5 million documents with 7,500 writes/s per index for ten minutes, it went from
1,540 bytes to 1,860, and peaked at 1.4 times the live data. Keyword merges in a bulk load, checkpoints included, fell from 35 to 22 µs
a document.

## What went wrong

- A merge trusted inputs that had been verified only on opening. A flipped bit would have been copied under a fresh checksum, where
  no scrub could find it. Inputs are now verified after they are read.
- Merges used at most half of the free space, so a disk that a hold had filled could stay full after it ended.
- Each failed checkpoint kept its segments out of later merges, so a full disk would have slowed searches without bound.
- A merged dense segment was published seconds before its copy of the fields was made, and on every replica at once. Without those
  copies a partition answered 1,300 searches a second in place of 2,900. The copy is now made first, and replicas vary their limits.
- With memory for half of the files, no search was answered at all: each page fault read 8 MiB around it. Mapped without read-ahead,
  the same 2.5 million documents took 200 searches a second under full writes, with a median of 41 ms and 1% shed.
- We assumed that a 2 MiB write buffer gave huge pages. On ext4, appends of 2 MiB less 1,000 bytes gave none at all, and exact
  ones gave all. On a million documents, timed alternately on a busy machine, a search then took 910, 892 and 946 µs,
  against 876, 1,066 and 1,180 µs for the same files in small pages on tmpfs.
