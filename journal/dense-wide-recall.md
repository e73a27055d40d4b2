# Wide rows that trained the codebook

**Problem.** With 200,000 stand-in documents of 384 dimensions, unfiltered recall@100 was 0.95, and 0.942 in [one cluster](testing-upkeep-and-lending.md) whose audit chose a tolerance of 0.09. Audits expected 0.98.

**Decision.** Above 64 dimensions every row gets a second cell. An audit counts the rows that trained the codebook too, and is wary of strays that have yet to settle. The stopping rule is unchanged, so no answer at an old commit changes.

**Method.** The vector tests' model of one partition, with a table of cells and counters, and 150-400 of the workload's queries. The machine was a Zen 5 at a load average of 50-150, so go by the cells more than by the times.

## Finding it

| Guess | Test, at 384 dimensions with 5,000 near-duplicates | Verdict |
| --- | --- | --- |
| Signs hide rows, which audits overlook | A margin of 1.3, 1.7, 2.1 and 6 spreads gave 0.951, 0.955, 0.956 and 0.956 | A sixth of the gap. The margin stays |
| Near-duplicates | 0.953 with them and without | No |
| An audit follows one jury of 132, and a search two of 66 | With two it expected 0.976 for documents, and with one 0.977 | No |
| The audit ran before the strays had settled | It chose 0.040 among 29,000 strays, and 0.030 among 5,000 | Real, and small here |
| **Audits leave out the rows that trained the codebook** | At one tolerance it expected 0.981 of the others, and 0.946 of all | The cause |

Those rows were left out as too easy to find. Among wide vectors they are the hardest. A row pulls its centroid towards itself, and in many dimensions nothing else does, so it fits well whether or not the cell suits it.
The 15% of rows that fit best got no second cell, by a limit that was measured on unseen rows. **Of the rows that had trained the codebook, 51% got none.** At 64 dimensions that is 26-33%, and does no harm that shows.

A tolerance of 0.09 gave 0.941, as in that cluster. We did not see an audit choose it. Strays may explain it: a tolerance could rise among up to 100,000 of them, and they were counted after the trial, when they might have settled.

## Options

| At 384 dimensions | Tolerance | No filter: recall, cells, µs | One row in five |
| --- | --- | --- | --- |
| Before | 0.032 | 0.951, 415, 756 | 0.970, 2,873, 1,535 |
| Only the audit counts all rows | 0.004 | 0.982, 3,081, 2,269 | 0.995, 5,819, 2,527 |
| And the limit is measured on the training rows | 0.056 | 0.979, 93, 462 | 0.984, 1,258, 1,099 |
| **And every row has a second cell** | 0.088 | 0.987, 54, 431 | 0.982, 775, 979 |

An honest audit alone keeps the promise at three times the cost. So a wide codebook of 0.5.0 is trained again, unless the index has outgrown its sample by half.
Where few rows trained the codebook, a row now has 2 entries in place of 1.85. At 64 dimensions the same change saved 7% of the cells of 200,000 rows, but 20 million would pay for those entries, so narrow rows keep the limit.

## Results

Recall and cells scanned, with no filter and for one row in five. For one in fifty, recall was 0.98 or more in every run. Each figure is one run.

| Corpus | Before | After |
| --- | --- | --- |
| Stand-in, 384 dimensions, 200,000, another seed | | 0.990, 44; 0.981, 774 |
| … 50,000 | 0.983, 1,225; 0.993, 1,578 | 0.988, 900; 0.996, 1,431 |
| … 600,000 | 0.989, 34; **0.956**, 1,074 | 0.994, 23; 0.982, 236 |
| … 1,024 dimensions, 200,000 | **0.951**, 926; 0.976, 4,923 | 0.997, 31; 0.984, 644 |
| … 128 dimensions | 0.977, 467; 0.987, 1,676 | 0.988, 376; 0.992, 1,391 |
| … 64 dimensions | 0.974, 648; 0.985, 1,509 | The same |
| … 64 dimensions, 1 million | 0.966, 491; 0.977, 1,444 | 0.967, **518**; 0.978, **1,503** |
| Real text, 384 dimensions, 200,000 | 0.984, 526; 0.989, 867 | 0.985, 500; 0.989, 811 |
| … 64 dimensions | 0.985, 483; 0.987, 797 | The same |
| … 64 dimensions, 1 million | 0.975, 489; 0.978, 789 | The same |

One narrow case scans 5% more, as its audit chose 0.064 in place of 0.066. From 1.6 million narrow rows on, audits already counted every row.

The store's `partition` benchmark with `--cluster`, 200,000 stand-in documents and 1,000 checked searches gave:

| Dimensions, partitions | No filter | Courts | Years | Fresh |
| --- | --- | --- | --- | --- |
| 384, one | 0.986 | 0.998 | 0.990 | 0.990 |
| 384, two | 0.991 | 0.999 | 0.996 | 0.990 |
| 1,024, two | 0.987 | 0.999 | 0.998 | 0.989 |

## Strays that flatter

While a share `s` of the rows wait to settle, an audit raises the tolerance only to `(1 - s)^4` times what fits, and it is repeated as soon as they have settled. The one measurement above calls for a power of 2; the rest is margin.
Forbidding any rise was simpler, but a drift may leave its strays for good, and a first codebook would then scan every cell for good. Filing the strays for the trial would be exact, at the cost of a second trial.

## On real processes

The first cluster's corpus, under 300 writes/s, had 0.976 unfiltered, 0.999 filtered and 0.987 for fresh queries, over about 145 searches each. We did not record its tolerance.
With 1.1 million real documents of 64 dimensions under writes, the first audit of the largest codebook chose 0.084 and 0.088, and 0.090 in one run before the change. Waiting strays probably took that off, and so small a saving brings no later rise.
