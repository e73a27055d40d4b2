# Cheaper loops for writes

**Problem.** On a shard of 8 cores with ten million real documents, 15,000 writes/s an index took a quarter of the machine. We aimed to take a quarter off that, with no change of format.

**A write got 2-6% cheaper in the store, so the aim was missed.** Without AVX-512, choosing a row's cells also takes under half the time. By that shard's profile, that is another 2.5% of its writes' cost.

## The result

Both builds of the store's benchmark ran side by side, three times in a row, on a seed that nothing was tuned on. The machine was a busy virtual one with AMD Zen 5 cores, and the files were in memory.
The builds had no link-time optimisation, and used AVX-512. **The whole was not timed on AVX2, in a release build or on a real shard.**

    partition FOLDER --seed 7 --opinions FOLDER --documents 2000000 --haste 5 --seconds 60 --rate 100

| Thread CPU in µs, for a write to all three indexes | Before | After |
| --- | --- | --- |
| **In all** | **74.5, 76.9, 87.0** | **70.5, 75.5, 82.0** |
| Applying keyword writes | 29.8, 27.7, 29.0 | 28.8, 27.1, 28.6 |
| Merging keyword files | 15.3, 17.3, 22.5 | 13.3, 16.4, 19.6 |
| Applying dense writes | 8.8, 8.4, 8.7 | 8.3, 8.1, 8.4 |
| A whole search, for comparison | 2,143, 2,010, 2,068 | 2,145, 1,949, 2,118 |

Afterwards both stores gave the same digests for 1,000 searches. "After" also copied dense rows in runs, which was then taken out.
Unchanged code differs by up to 5% between the two sides, and in one pair on the tuning seed, with most of these changes, the new build was 2% dearer. So each change was judged by its own lines of the profiles.

## What each change gains

| Change | Gain in µs |
| --- | --- |
| A row's best cells are kept in AVX2 as they are scored. The compiler had compared one lane at a time | 28.5 to 12.7 a row among 16,384 cells, in a loop. Gateways pay it for each dense put, and shards for each row that moves or settles. AVX-512 takes 3.6, as before |
| The candidates for a second cell are prefetched | 1.6 to 0.65 a dense write, at the gateway |
| The table of cells prefetches the ends of tails and the counts of holders, and packs each record once | 0.9 |
| A merged posting's positions are copied inline. The compiler had joined the fixed copy and the variable one into one call | 0.7, with the next row |
| A merge prefetches texts, fields and versions, which tiling scatters | |
| A sketch's cells are worked out in 32 bits. Choices between bytes had become branches | 0.5 |
| A segment in memory has no checksum. It had been computed twice | 0.2 |

No change alters a file's bytes.

## The roofline

Scoring 16,384 cells of 64 dimensions takes 131,000 AVX2 instructions, which is about 9 µs at four a cycle. The kernel is within half of that again.

The store is far from [its own](bytes-of-a-write.md#what-changed) of a few µs, and its profile is flat: no line is over 4% of a write. What is left needs less work, and each such step has a price.

| Step | Might save | Price |
| --- | --- | --- |
| Garbage of 15%, not 10% | Three tenths of the merging, by [the model](bytes-of-a-write.md#where-the-bytes-go) | 5% more cache, which is what shards lack most |
| A stored list of words for each row | 3-4 µs | A new format, and 176 bytes a document |
| No copies of fields while the table serves | 4% of that shard's writes | Filtered searches need them just when a replica lags or memory runs short, and making them takes seconds |
| Rewriting a lone file in its old order | Perhaps a third of such a merge | Slabs would no longer end where quads do, so filters would pass over fewer |

None was built. Gateways and log nodes were profiled too. Seven tenths of their time is in the threads that run tasks, where the largest lines are the kernel's switching between threads.

## What failed

The first three are kept as [a patch](cheaper-loops.patch).

| Idea | Result |
| --- | --- |
| Counting stems and dying words in two passes, so that no store's place depends on a look-up | The stems' line rose by a fifth. We took its slow loads for waits on earlier stores, and they stayed as slow without those |
| Mixing a sketch's values in place, eight lanes at a time | No gain. The compiler still moves single values, so it would need intrinsics, for 0.3 µs |
| Copying neighbouring dense rows as one run, with one note | Notes fell by a fifth, and copying rose by more |
| Asking for the stems' slots before a row's words are summed | No change. Not kept |

**Wrong guess.** We took the scoring of cells in a shard's dense applier for hints that had gone missing. It is most likely settling: one put in 25 becomes a stray, and is scored again at each round until it settles.
