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
