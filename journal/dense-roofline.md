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
| No filter | 500,000 | 140,000 of sketches; about 16,000 for 5,300 coarse rows and 360 tests; 17,000 of centroids; 6,000 of directories | 810 | 890 to 1,600 |
| Years | 68,000 | About 70,000 of sketches; 27,000 of the column; 35,000 others | 590 | 1,170 to 2,170 |

An unfiltered search is within 1.1 to 2 times of this, and two thirds of it is the kernel. Filtered searches are further off, as they go through 5,000 to 12,000 short runs.

## What each change gained

| Change | By itself |
| --- | --- |
| Stopping by yield | From about a fifth of the rows to 5%, at a recall of 0.98 |
| One kernel over blocks of all segments, asking 160 lines ahead | Not timed alone on one machine. The release took about 3.5 ns a row in all, on another machine; the kernel takes 1.5 |
| Six rounds of k-means in place of three | 6,300 blocks at a recall of 0.977, against 6,550 at 0.971, on 2 million rows: about a sixth at equal recall. Eight full rounds gave no more, nor did the choice of seeds |
| Five loads and shuffles for a block of consecutive sketches, in place of 32 loads | Fewer instructions, but no gain that showed through the noise |
| Finding candidates' keyword rows in batches | The single look-ups were 7 to 12% of a filtered search, and the batches about 5% |
| Turning a filter's bits into rows by AVX-512 | From 21% of a search by years to 15% |
| Keeping the list of live strays | 2.7% after a move |
| Dealing looked-up rows out by level, and scoring a handful with no ranking of cells | A filter on one case went through 300 runs in 19 rounds, and goes through 20 |
| Copying the large segments' fields before any filter asks | Filtered searches cost 100 ms each until the copies were made |

## Results

Mean µs for one partition, in three alternating runs of 13a15d2, whose dense stage is the release's, and 1ff1e13's. These are the searches that the changes were tuned on.

| Partition | Before | After | Recall@100 after |
| --- | --- | --- | --- |
| Real text, 10 million, 1 of 2 | 4,069; 4,451; 3,470 | 939; 1,106; 937 | 0.981 |
| … no filter | 4,730; 5,167; 4,008 | 886; 1,060; 896 | 0.979 |
| … courts | 2,124; 2,238; 1,781 | 739; 855; 731 | 0.982 |
| … years | 3,442; 3,687; 2,996 | 1,177; 1,387; 1,167 | 0.981 |
| … both | 5,264; 5,971; 4,575 | 1,288; 1,465; 1,253 | 0.986 |
| … one case | 506; 588; 441 | 416; 461; 383 | 0.996 |
| Stand-in, 10 million, 1 of 2 | 546; 411; 433 | 538; 462; 688 | 0.978, and 0.971 by years |

Those were the machine's quick minutes. Six other pairs, with nearly the same code, gave 4,161 to 6,092 before and 1,053 to 1,726 after on real text, and one run under writes with three searchers gave 1,946.
So real text is three to four times cheaper, and two partitions cost 1.9 to 3.5 ms. **The budget of 2.4 is met only when memory is quick, and the target of 1.2 was missed.**

**The stand-in gained nothing, and is about a tenth dearer.** Its rows are read faster, but the yield rule scans 175 cells where the old table scanned about 100. That is the price of finding new subjects.

**Eight partitions cost twice as much as two**, not 1.4 times. One of 2.5 million rows took 821, 705 and 760 µs, beside 1,726, 1,696 and 1,053 for one of 10 million, with its files on tmpfs and so in small pages.
Each visits as many cells, ranks them, and tests 200 rows.

On a cluster of 600,000 real-text documents, with 3,000 writes/s, one run of each on a machine with ten times as many runnable threads as cores:

| Case | Dense CPU, against a calm run | Recall in each 10 s that had answers |
| --- | --- | --- |
| Calm | 1 | 0.977 to 0.988 |
| Drift | 1.1 | 0.979 to 0.996 |
| Dump of about 30,000 | 1.2 | 0.974 to 0.992 |
| Mass seal of 50,000 | 1.4 | 0.978 to 0.990 |

Under the mass seal, the few sampled searches with phrases had 0.929, and 0.879 and 0.974 in two earlier runs. We have not traced that. A dump ten times as large was not run, and weeding costs in proportion to it.

With 2,000 candidates in place of 100, a search of 2 million rows cost 2.8 times as much. At 384 dimensions one of a million rows cost 1.8 to 2.2 ms, since 23% of the rows are screened, at 98 bytes each.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| Touching each page of a batch first, so that page walks overlap | 1,811 and 1,836 µs against 1,794, interleaved query by query. Prefetches do stall in the profile, but on the queue of misses |
| A narrower margin for sketches | From 1.5 spreads to 1, 700 fewer of 6,700 coarse rows, for 0.003 of recall. Stopping sooner buys as much with it |
| Transposed blocks | Not built. A filtered row would take five lines in place of one, and shuffles do the same for runs |
| A first screen on the sign bits alone | Arithmetic: 5% would pass, so 14 bytes a row in place of 18, and a net 7% once recall is made up. At 384 dimensions a quarter, for 50 more bytes of memory a row. The next thing to try there |
| 32,768 cells | Arithmetic: 34,000 fewer lines of sketches, and 25,000 more of centroids and directories. Small partitions would lose |
| A second cell for each row | A quarter fewer rows in an earlier prototype, for twice the sketches. Built later: [second-cells.md](second-cells.md) |
| Merging at twofold growth, not threefold | Arithmetic: one segment fewer, about 30 µs. Not tried |
| Copies of the sketches in the order of a field | Arithmetic: a tenth of the stage, for 46 bytes a row. Not built |
