# Making the dense stage cheaper

**Problem.** At 20 million documents the dense stage cost 2.5 to 2.8 ms of CPU a search, and 6,000 searches/s on 64 cores
needed about 0.9. It cost as much on 2.5 million, so the size of the corpus was not the cause.

Figures are from a variant of the store's `partition` benchmark, which is not kept. It times only the dense and token
stages, by kind of filter, under the workload's writes. Text and tokens were left empty except at 1 million documents.
Five searchers shared six cores of a busy AMD EPYC virtual machine, with data on tmpfs and so no huge pages for files.

## Where the time went

- **Rows.** A search scanned about 90,000 rows, of 10 million or of 1 million. In a small index a query's best 100 reach
  past its own topic, and lie in ten times as many cells. Each row was 68 bytes from memory: 70% of an unfiltered search.
- **Filters.** They were a fifth of the searches and over 40% of the time. Each made a bitmap of every segment, and a
  range swept a 20 MB column, to use a few percent of either.

## Reading less of each row

| Option | Bytes a row | Verdict |
| --- | --- | --- |
| 4 bits of the row, with an exact bound on the error | 36 | No new rule needed, but half the gain. Arithmetic only |
| 1 bit of its difference from the cell's centre | 10 | About 8% would pass, each two cache misses, so no better than 2 bits. Arithmetic only |
| 2 bits of that difference, with a statistical margin | 18 | Built (9516570). 1 to 3% pass |

A statistical screen changes the answer, and a bar that rose during the scan would make it depend on the order of rows.
So the bar is fixed for each round of cells, and no row is screened until `candidates` have been found. The rule belongs to
a new version of codebook. The first release ignores a codebook that it cannot read, where it should stop (b2cb121),
so the trainer asks every shard first.

With one codebook and table, screening at a margin of 1.9 spreads lowered recall by 0.001 at most on each of eleven shapes.
The margin is now 1.5 (d066c06).

| Tried next | Unfiltered search of 1 million, µs | Kept |
| --- | --- | --- |
| Sketches read from the file, in 8 segments | 840 | No: 14% went on noting which pages were read |
| Sketches in memory, in 5 segments | 456 | Yes, up to 64 dimensions |
| Prefetching to the second-level cache (aa00f41) | 394 | Yes |
| A kernel that takes runs, with no list of rows (1bef5ff) | 534 and 493, against 445 and 421 | No. Runs are short, and each probably ends in wrong branches |

Fetching a batch of filtered candidates' keyword rows ahead of their tests gained nothing, for the second time.

## Scanning fewer rows

A simulation on 10 million rows gave the share to scan for recall 0.97, with the best table for the workload's queries alone.

| Cells | Training rows a cell, and rounds | Of 10 million | Of 500,000 |
| --- | --- | --- | --- |
| 16,384 | 34, 4 | 0.50% | 5.2% |
| 16,384 | 34, 10 | 0.51% | 5.2% |
| 16,384 | 34, 3, of which two on half the rows (kept) | 0.53% | 5.2% |
| 16,384 | 17, 4 | 0.56% | 5.5% |
| 16,384 | 128, 6 | 0.46% | 5.1% |
| 8,192 | 64, 8 | 0.54% | 5.5% |
| 32,768 | 32, 4 | 0.45% | 4.8% |

So better training buys almost nothing. Half the cells would be cheaper here, but only because the stand-in has 4,096 topics.
The trainer's tables were the waste: they scanned 0.7 to 1.1% for recall 0.963 to 0.975, and 7.6 to 9.9% for 0.980 to 0.986.

| Option | Result | Kept |
| --- | --- | --- |
| Widen where it is nearly free, and ask less of queries like no document (a486b42) | 0.6 to 0.8% for 0.972 to 0.979 | Yes |
| Fit only the depths that this size of index has (c357bbb) | Recall at 1 million from 0.985 to 0.973-0.978 | Yes |
| Probe less when the nearest cell stands out | A quarter fewer rows, simulated | No: a filter that excludes the query's own topic would mislead it |
| Probe less when the best rows came from high cells | 15 to 20% fewer, simulated | No: about a tenth of the stage, for a second rule |
| Estimate the misses from the cells' levels, with a normal tail | Like the first of those two, simulated | No: it needs a spread fitted to the data |

## Results

Mean µs for one partition, in three alternating runs of 9516570's parent and d066c06. Recall is from 600 queries of each kind.

| Partition | | All searches | Unfiltered | Large courts | Dates | p99 | Recall, unfiltered and filtered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 million, 1 of 2 | Before | 1,142; 1,134; 1,172 | 816 | 2,433 | 3,433 | 4,933 | 0.968, 0.979 |
| | After | 535; 520; 481 | 414 | 894 | 1,318 | 1,908 | 0.979, 0.978 |
| 1.25 million, 1 of 16 | Before | 322; 323; 383 | 258 | 595 | 724 | 1,178 | 0.982, 0.987 |
| | After | 140; 135; 147 | 95 | 275 | 448 | 599 | 0.984, 0.985 |
| 1 million, the only one | Before | 1,026; 1,132; 1,280 | 1,174 | 1,056 | 1,156 | 2,087 | Not measured |
| | After | 381; 400; 426 | 332 | 605 | 996 | 1,126 | 0.973, 0.985 |

The other columns are medians. That makes 0.96 to 1.07 ms at 20 million, so **0.9 was missed**. A real shard spends more
than this benchmark in much the same proportions, probably because its caches are cold. At a million documents,
on a machine with more runnable threads than cores, `tidemark bench` gave 0.89 ms for the stage, recall 0.976 unfiltered,
0.988 filtered and 0.976 for fresh neighbours, and a top-10 overlap of 0.977.

Recall on other shapes at d066c06, as the only partition, from 400 queries of each kind:

| Shape | Rows | Usual queries | Random queries | Worst filter, of 17%, 2% and 0.1% |
| --- | --- | --- | --- | --- |
| SciFact's sentences and 300 claims, by all-MiniLM-L6-v2 | 46,423 | 0.991 | 0.981 | 0.995 |
| Stand-in | 600,000 | 0.977 | 0.979 | 0.981 |
| Uniform | 300,000 | 0.981 | 0.981 | 0.980 |
| A fifth are near-duplicates | 500,000 | 0.980 | 0.976 | 0.979 |
| 768 dimensions | 400,000 | 0.993 | 1.000 | 0.997 |
| 8 dimensions | 300,000 | 0.999 | 0.999 | 0.982 |
| Not normalised | 300,000 | 0.979 | 0.976 | 0.975 |
| A large common component | 300,000 | 0.983 | 0.992 | 0.974 |
| Sparse | 300,000 | 0.996 | 0.997 | 0.989 |
| Drifted rows, before an audit and after | 360,000 | 0.930, 0.981 | | |

**Left to try.** A range filter on a small partition goes through thousands of short runs, and costs three unfiltered
searches. Filtered and random searches of 768 dimensions still take over 10 ms on 400,000 rows.
