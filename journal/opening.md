# Opening a store

## The problem

A killed shard with 10 million documents took 25-75 s to open its files, and its first filtered searches then ran without
their copies of fields. A profile showed one thread missing the cache: three quarters of the time went on the document table, where each
row was looked up by key, and its entry unpacked and packed again, once for each index.

## What was built

The rows of all three indexes are sorted into the key map's 256 parts. A part has about 120,000 rows, which fit the caches. Sorting
it by key brings each document's rows together, so its entry is packed once, and its deaths and gaps are worked out on the spot.
Files, parts and segments are each independent, so all three stages run on every core.

The figures are from the store's benchmark, on a virtual machine with 8 cores and 15 GB of files, in three alternating runs.
The digests of the answers were the same in all.

| Seconds to open 10 million documents | Files cached | Files evicted |
| --- | --- | --- |
| Row by row | 63, 31, 30 | 51, 47, 43 |
| Joined by part, on one thread | 15.5, 13.8, 13.5 | 20, 24, 26 |
| On 8 threads | 3.5, 3.3, 3.1 | 7.0, 6.0, 7.4 |
| The same, and the copies of fields | 5.7, 5.2, 5.1 | 9.1, 7.9, 10.1 |

So the join gains 2.2 times by itself, and the threads 4.2. Making the keyword sketches later added about a second. In a cluster
with 20 million real documents under full writes, a killed shard was ready 10.4 s after its start, in one run.

The roofline is the pass over the files: about 0.5 s from memory, and 5 s from this disk. What is above it is mostly serial:
summing the words' counts, and 2 s for the copies of fields.

## What went wrong

- **Quadratic checks.** Each sketch asked the [damage guard](damage-under-a-mapping.md) to verify all that its job had read. With the files
  cached that costs nothing, so it was not seen. With pages coming in, opening took 22 s, and 124 s in a small memory.
  Each sketch is now a job apart, and the second case takes 36 s.
- **Catching up twice.** At first the shard waited for the log again after warming up. That gains nothing, since it goes on
  applying meanwhile, and it doubled the start of a replica that is told to apply late.

## Not built

Stored checksums and statistics would let opening read only the catalogs. But the sketches need the common words' lists, and a
shard whose files are not yet in memory would not serve at its usual cost anyway. It would pay on a disk well under 1 GB/s.
