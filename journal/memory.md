# Memory, and data larger than it

All figures are from `cargo bench -p tidemark-store --bench partition` at 2.5 million documents, on a busy machine.

## Memory that cannot be paged out

A document took about 400 bytes on a cluster, against an aim of 250. The table's entry was 128, and the three rows' lives 48.
A deleted document kept 220 for ever.

Most of an entry is times and first revisions, which only `missing_since` reads. We considered three ways to shrink it:

- **Drop the times once all three indexes agree.** A hold from before the document's arrival still needs them, and holds are long.
- **A fixed layout with short differences.** It needs 50 bytes where 47 are free, and fails for revisions that are timestamps.
- **Varints, behind a plain head (built).** The key and three births answer the eligibility test with no decoding. What does not
  fit the line spills to an allocation of its exact size.

Deaths are now 32-bit offsets, and a deleted version is forgotten like a superseded one. One run each, after a load and 75 s of writes:

| | Before | After |
| --- | --- | --- |
| Bytes a document | 449 | 347 |
| A gather, µs | 957 | 825 |
| Applying a token write, µs | 2.6 | 2.8 |
| A deleted document, by arithmetic | 220 | 80 |

Opening is slower, since it packs each entry three times: about 10 s, of which a sixth or more is packing.

Of 348 bytes in a later run, 246 were allocated and the rest was the allocator's slack. Turning huge pages off saved 40 bytes but
cost a tenth more CPU. Purging in 64 KiB pieces saved 25 and split the huge pages, and purging sooner saved nothing. We kept the defaults.

## Data larger than memory

Mappings have no read-ahead, since it evicts what the next search needs. So a search took one fault after another: a page of a
list, then the next, then each token row. The [damage checks](damage-under-a-mapping.md) already know each range that is read, and
whether pages are coming in. While they are, long reads and prefetches now call `madvise` too.

With a random half of the files evicted, and then 20 searches/s for 10 s, in three alternating runs:

| Wall time, ms | Mean | p99 |
| --- | --- | --- |
| One fault at a time | 19.5, 25.4, 20.3 | 55, 80, 54 |
| Reading ahead | 7.4, 7.1, 9.5 | 24, 29, 38 |

That stands in for a small memory. It leaves out the cost of evicting, and merges that push out what searches need.

## Disk

The aim is 1,500 bytes a document. With no garbage at all, a document takes 1,600: token vectors 535, postings and dictionaries 460,
text 325, dense vectors 130, keys and ids 85, and the rest 65. So no compaction policy can meet it. It would take smaller formats, such as
a shared dictionary for the text or 16-bit scales for token vectors, and none was built.

## Tombstones in files

A tombstone stayed in the table for ever, at 80 bytes. Files already had them sorted by key, so nothing needed to move: an entry
with only tombstones left is freed once those are in files, and a key that has no entry is looked up there.

| Question | Choice | Why not the other way |
| --- | --- | --- |
| How to spare a new id 50 binary searches | A Bloom filter in each file, at 2 bytes a tombstone | One in memory grows for ever, or saturates |
| How to find entries to free | A sweep, paced by deletes | A queue would miss the entries that a late put brings back |
| How to keep a writer from an entry that is being freed | A lock, shared for 256 keys at a time | Generation numbers would add to every row, gap and queue that has an ordinal |

With `--turnover 10`, a million documents were all replaced by new ids ten times:

| Tombstones in each index, millions | 1 | 2 | 4 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Entries in the table, thousands | 1,852 | 1,852 | 1,852 | 1,852 | 1,853 | 1,853 |
| Memory, MB | 956 | 965 | 967 | 986 | 1,046 | 1,028 |

By arithmetic it would have grown by 720 MB. The table's size was set in the first round, in which the benchmark's token index ran far ahead of the others.
What still grows is the damage guard's 12 bytes for each 4 KiB of file: 0.3 bytes a deleted document. The rest of the drift was not traced.
A seal of a commit costs 0.8 µs a delete here. Files of 2dc3b9e have no filter until they are merged.

## Before the sketches were stored

The aim is 500 bytes a document. **It holds only for large partitions of the stand-in.** These are single runs of the store's benchmark, after a minute or
so of searches under writes. *Allocated* is from a counting allocator.

| Bytes a document | Allocated | Resident |
| --- | --- | --- |
| 10 million, stand-in | | 389 |
| 2 million, as on ten partitions, stand-in | | 522 |
| 2 million, real text | 425 | 551 |
| … with huge pages off | 426 | 525 |
| … with freed ranges of 2 MiB purged at once | 424 | 494 |
| … with 64 threads searching | 436 | 780 |
| A real shard with 10 million real documents, overloaded, with 144 search threads | | 860 |

The keyword sketches are about 165 of those bytes, and could be paged out if they were stored. Each thread that searches keeps about 7 MB in
the allocator. Purging at once was left off: a fresh page is dear on virtual machines, and its cost to writes was not measured.

## Every part, on a two-core shard

A real shard with 2 million documents of the stand-in, on two cores of a busy machine, under 3,000 writes/s and 150-200 searches/s, with the keyword sketches in the
files. A sampling allocator gave the mean of ten moments.

| Allocated, bytes a document | |
| --- | --- |
| The document table: entries 67, key map 14, and what spills 10 | 91 |
| Rows' lives 40, and locators 18 | 58 |
| Dense sketches of both cells 37, and scales 5 | 42 |
| Copies of fields 14, and the rows and directories kept for filters' values 33 | 47 |
| Word counts | 31 |
| The trainer, which runs on one shard of a cluster | 25 |
| Segments not yet checkpointed | 12 |
| Links | 9 |
| Gaps, the pruner's queue, searches under way and the rest | 26 |
| **All** | **341** |

The rest of what is resident is the allocator's. Each row below is one run, read every 5-10 s. The first three were before dense rows had second cells.

| Allocator | Resident, bytes a document | A search's CPU beside mimalloc, in four runs side by side |
| --- | --- | --- |
| mimalloc | 444-512 | |
| jemalloc, with huge pages for blocks of 4 MiB or more | 323-442 | 7-9% more |
| jemalloc, with huge pages everywhere | 373-537, mostly about 420 | The same |
| mimalloc, with second cells | 520-601 | |
| ... purging after 0.4 s, not 4 | 526-612 | |
| **... purging in pieces of 64 KiB (chosen for up to 4 cores)** | **410-545; and 429-530 in another run** | Not told apart from noise |

So the slack is partly used huge pages, and not delay as we had guessed. **The mean is about 475, but moments with 40 or more search threads pass 500, and the target of 250 is far
off.** With 10 million documents the store's benchmark has 250 after opening and 320-335 under load. jemalloc with huge pages gained no more than the small pieces do, and
needs `make` to build. A cache of small blocks for each thread in front of mimalloc gained nothing that we could measure.
