# The dense stage against the speed of memory

**Problem.** On real text the dense stage cost 16 to 19 ms a search at 20 million documents in two partitions, of a budget of 2.4.
It scanned a fifth of the rows ([strays-and-yield.md](strays-and-yield.md) has the rule that mended that), and each at several times what reading it takes.

Figures are from the store's `partition` benchmark with `--dense-only`, on 10 million real-text rows as one partition of two, on one core of a virtual
machine with AMD EPYC (Zen 5) cores. **Its neighbours changed the speed of memory by up to two times within a minute**, so counts of rows and lines are the firmer figures.

## Roofline

A loop that only reads cache lines out of 256 MB, in ns a line:

| Lines asked for ahead | At random | In runs of 64 |
| --- | --- | --- |
| None | 9 to 11 | 6 to 9 |
| 32 | 6 to 8 | 5 to 7.5 |
| 128 | 3.9 to 4.3 | 3.0 to 5.6 |

So a core is bound by the misses that it can have in flight, and a line at random costs little more than one in a run. A search costs its lines.

| Search | Rows screened | Lines | At 4.5 ns a line, µs | Measured, µs |
| --- | --- | --- | --- | --- |
| No filter | 480,000 | 135,000 of sketches; about 16,000 for 5,300 coarse rows and 360 tests; 17,000 of centroids; 6,000 of directories | 780 | 990 to 1,600 |
| Years | 68,000 | About 70,000 of sketches; 27,000 of the column; 35,000 others | 590 | 1,310 to 2,170 |

An unfiltered search is within 1.3 to 2 times of this, and two thirds of it is the kernel. Filtered searches are further off, as they go through 5,000 to 12,000 short runs.

## What each change gained

| Change | By itself |
| --- | --- |
| Stopping by yield | From about a fifth of the rows to 5.5%, at a recall of 0.98 |
| One kernel over blocks of all segments, asking 160 lines ahead | Not timed alone on one machine. An earlier profile gave 3.5 ns a row; the kernel takes 1.5 |
| Six rounds of k-means in place of three | 6,300 blocks at a recall of 0.977, against 6,550 at 0.971, on 2 million rows: about a sixth at equal recall. Eight full rounds gave no more, nor did the choice of seeds |
| Five loads and shuffles for a block of consecutive sketches, in place of 32 loads | Fewer instructions, but no gain that showed through the noise |
| Finding candidates' keyword rows in batches | The single look-ups were 7 to 12% of a filtered search, and the batches about 5% |
| Turning a filter's bits into rows by AVX-512 | From 21% of a search by years to 15% |
| Keeping the list of live strays | 2.7% after a move |
| Dealing looked-up rows out by level, and scoring a handful with no ranking of cells | A filter on one case went through 300 runs in 19 rounds, and goes through 20 |
| Copying the large segments' fields before any filter asks | Filtered searches cost 100 ms each until the copies were made |

## Results

Mean µs for one partition, in three alternating runs of 13a15d2, whose dense stage is the release's, and 1ead89a's.

| Partition | Before | After | Recall@100 after |
| --- | --- | --- | --- |
| Real text, 10 million, 1 of 2 | 4,868; 6,092; 5,424 | 1,726; 1,696; 1,053 | 0.980 unfiltered, 0.981 to 0.996 filtered |
| … no filter | 5,542; 6,917; 6,066 | 1,602; 1,603; 992 | |
| … courts | 2,708; 3,319; 3,111 | 1,414; 1,366; 833 | |
| … years | 4,153; 5,138; 4,601 | 2,169; 2,126; 1,309 | |
| … both | 6,580; 8,473; 7,711 | 2,416; 2,280; 1,469 | |
| … one case | 576; 728; 723 | 728; 710; 445 | |
| Real text, 2.5 million, 1 of 8 | Not run | 821; 705; 760 | 0.979, and 0.985 or more |
| Stand-in, 10 million, 1 of 2 | 599; 554; 445 | 569; 411; 656 | 0.979, and 0.970 or more |

**The budget was missed**: two partitions cost 2.1 to 3.5 ms, against 2.4. Eight cost twice as much as two, not 1.4 times: each visits as many cells,
ranks them, and tests 200 rows. **The stand-in gained nothing that we could measure.** Its rows are read faster, but the yield rule scans more cells than the old table did, which is the price of finding new subjects.

With 2,000 candidates in place of 100, a search of 2 million rows cost 2.8 times as much. At 384 dimensions one of a million rows cost 1.8 to 2.2 ms, since 23% of the rows are screened, at 98 bytes each.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| Touching each page of a batch first, so that page walks overlap | 1,811 and 1,836 µs against 1,794, interleaved query by query. Prefetches do stall in the profile, but on the queue of misses |
| A narrower margin for sketches | From 1.5 spreads to 1, 700 fewer of 6,700 coarse rows, for 0.003 of recall. Stopping sooner buys as much with it |
| Transposed blocks | Not built. A filtered row would take five lines in place of one, and shuffles do the same for runs |
| A first screen on the sign bits alone | Arithmetic: 5% would pass, so 14 bytes a row in place of 18, and a net 7% once recall is made up. At 384 dimensions a quarter, for 50 more bytes of memory a row. The next thing to try there |
| 32,768 cells | Arithmetic: 34,000 fewer lines of sketches, and 25,000 more of centroids and directories. Small partitions would lose |
| A second cell for each row | A quarter fewer rows in an earlier prototype, for twice the sketches. Not built |
| Merging at twofold growth, not threefold | Arithmetic: one segment fewer, about 30 µs. Not tried |
| Copies of the sketches in the order of a field | Arithmetic: a tenth of the stage, for 46 bytes a row. Not built |
