# Training codebooks, and how far to probe

This is the story of versions 1 and 2 of the codebook. [strays-and-yield.md](strays-and-yield.md) has version 3.

**Problem.** Recall@100 must be 0.95 on whatever vectors arrive, for any filter and number of candidates, as the index
grows and drifts, with nobody to tune it. The trainer sees one partition and no real queries.

## The probing rule

| Option | Verdict |
| --- | --- |
| A calibrated number of cells | Needs the count of eligible matches to scale by, and misses a query whose neighbours are sealed. Not built |
| Stop when the last cells added nothing | A query's own topic fills the list at once, while better rows lie scattered far off. Not built |
| Scan down to a centroid score that follows from the best scores so far | Chosen |

The chosen rule rests on one observation. Put scores on the scale of the query's own centroid scores, and the depth needed
is nearly one curve for very different queries. These are from a sample of 425,000 stand-in rows in 16,384 cells: the level
of the last neighbour, and the level of cell down to which recall 0.97 needs a scan.

| Query | Best 64 | Best 256 | Best 1,024 | Best 4,096 |
| --- | --- | --- | --- | --- |
| A document | 158 → 92 | 145 → 83 | 133 → 76 | 121 → 71 |
| A document with as much noise | 149 → 84 | 140 → 81 | 131 → 76 | 120 → 71 |
| A blend of two | 151 → 87 | 142 → 82 | 132 → 77 | 121 → 72 |
| A difference of two | 148 → 85 | 140 → 81 | 131 → 76 | 120 → 72 |

So the curve does not depend on the size of the index, and a sample can fit it.

## What went wrong in fitting it

- **One odd query widened everything** (476bb1a). The first fit lowered every band in which a class of queries fell short,
  even on one outcome. The fit now takes the widening that mends the most for its cost.
- **Calibrating for the worst-served 2% of rows** (also 476bb1a) made ordinary searches of 300,000 rows scan 40% of the
  cells, for recall 0.998. The promise is a mean, so that class went.
- **Sealing a query's best 1,000 gave recall 0.92.** The rest are all near the last score, where misses are likeliest.
  A list's level now also looks at its middle score.
- **A target of 0.97 left some tests at 0.949.** Purely random queries were the weakest, and near-duplicates hid
  other queries' misses. Random queries became a class, and crowded cells now supply fewer queries.
- **Audits ran on rows that had trained the codebook**, which fit it better than other partitions' do. A hash of a row's
  contents now says whether it may train or measure.

## What the margin costs

One codebook on 2.5 million rows, as one partition of eight; 400 queries. A class is one kind of query at one depth, and
a band is all queries whose best rows have about one level.

| Target for a class, and for a band | Rows scanned | Recall | Random queries |
| --- | --- | --- | --- |
| 0.97, 0.97 | 16,100 | 0.974 | 0.971 |
| 0.97, 0.95 | 12,300 | 0.965 | 0.971 |
| 0.965, 0.95 | 10,500 | 0.963 | 0.959 |
| 0.96, 0.95 | 10,200 | 0.965 | 0.955 |

We tried 0.965 and 0.955 (cef7d09), and went back when another codebook gave 0.956. It is now 0.97 and 0.965: three
codebooks gave 0.961, 0.970 and 0.967, on 12,900 to 14,400 rows. Rounds of 4 levels instead of 8 saved 2%.

## k-means

Seeds are chosen in 16 stages, each the worst served of 8 random rows. One run of each, on
2.5 million rows:

| Seeds | Rows scanned and recall, as 1 partition of 8 | As the only one |
| --- | --- | --- |
| Random (476bb1a) | 23,200 at 0.974 | 146,300 at 0.988 |
| Staged (853aacb) | 20,300 at 0.978 | 115,800 at 0.985 |

## Keeping up with a load

The first policy trained a cell for every 64 rows, each time the index had grown eightfold, in six rounds. It failed the
first real bulk load: for 250 s afterwards dense search cost 13 ms and searches were shed. The index was on a codebook of
2,048 cells while the last was trained, at the lowest priority, and its rows were moved. On 1.25 million rows:

| Cells | Training rows a cell | Rounds | Training, s | Rows scanned | Recall |
| --- | --- | --- | --- | --- | --- |
| 2,048 | 32 | 6 | 2 | 240,000 | 0.977 |
| 8,192 | 16 | 4 | 5 | 17,300 | 0.968 |
| 16,384 | 32 | 3 | 25 | 12,800 | 0.974 |
| 16,384 | 32 | 4 | 29 | 13,500 | 0.972 |
| 16,384 | 32 | 6 | 43 | 15,600 | 0.978 |

Having more cells than the data has clusters is nearly everything, and training them well is nearly nothing. So there is
now a cell for every 32 rows, retrained at fourfold growth in four rounds (d207c09). The last codebook takes about 16 s and
is begun at 524,000 rows, when few have to move. Three more things were wrong:

- Steps of a move sent back to back held up other dense writes for 2.5 s. The trainer now rests between steps.
- During a load each step waited behind the backlog, so steps now grow with the rows added.
- Measuring recall every 12 s took a third of a core. It now waits two minutes unless the newest rows fit worse.

Once a million documents loaded in 5 s, their codebook settled 65 s later: 12 s moving to a small one, 23 training and 33
moving. A fast first load now skips the small one, training takes 16 to 18 s, and steps are twice as large (236c069). On a
busy machine the move still took 28 to 41 s. With 2.5 million documents in two partitions it ended 60 s after the load, and
with a million 47 to 57 s after. Those loads of a million began within a second of the cluster, before the trainer had a
pace to go by, so they still got the small codebook. On a saturated machine, dense writes took up to 1.5 s to become
searchable during one move, and keyword writes over half a second. [dense-sketches.md](dense-sketches.md) has the later changes to the fit.

## Results

The `recall` example at d207c09, whose targets were 0.965 and 0.955, as one partition of eight: 200 queries, each a document
plus noise of length 0.5. Recall is estimated from this partition's exact ranking. Four shapes ran at once on a virtual
machine with four AMD EPYC threads.

| Shape | Rows | Recall | µs | Random queries | Worst filter, 0.01% to 50% |
| --- | --- | --- | --- | --- | --- |
| Stand-in | 524,288 | 0.976 | 184 | 0.982 | 0.976 |
| Stand-in, as the only partition | 524,288 | 0.983 | 585 | | |
| A fifth are near-duplicates | 500,000 | 0.984 | 430 | 0.986 | 0.980 |
| Uniform random | 300,000 | 0.983 | 1,367 | 0.981 | 0.975 |
| 100,000 drifted rows, before any audit | 600,000 | 0.846 | 832 | | |
| The same, once the trainer has acted | 600,000 | 0.980 | 620 | | |
| 768 dimensions (853aacb, on a busy machine) | 800,000 | 0.997 | 62,132 | | |

On a cluster of four partitions and 300,000 documents, with every new vector from a new region, `tidemark bench` measured
0.986 unfiltered, 0.989 filtered and 0.980 for freshly written neighbours (0e82cbc).

With 600,000 documents in two partitions and 2,000 drifting writes a second (0e4bad2), freshly written neighbours had
recall 0.935 in the first minute and 0.969 in the next. Twenty searches held from before the drift were replayed three
codebooks later. Every remaining hit had its old score and order, and nothing new came in above the old last score.

**Wide vectors.** The 768-dimension row above had 4,736 cells, about as many as the stand-in has topics, which are
orthogonal at that width. On 600,000 rows, a search took 17 ms with those cells, and 0.17 ms with the 8,816 now allowed
(89a60e6). Training and filing take 89 s instead of 36. Data with more clusters than cells will be as slow as before.

## Later seals

A later seal lowered the best scores at a held commit, so a replay probed further, and could find a neighbour that the
first search had missed. We knew, saw none in twenty replays, and let it be. That was wrong: the newcomer pushes out an
unsealed hit. An outside check met it twice in about 8,900 replays, and sealing 20 near misses did it to 1 to 3% of searches.

| Option | Verdict |
| --- | --- |
| Fix the rows by the pinned commits, and go further only if too few are left | Sealing a query's best 1,000 would leave the dregs of a narrow search. Not built |
| Go further by an exact scan below a fixed score | Scans a whole partition whenever a gateway asks again in full. Not built |
| Bands of scores, each from a search for four times as many | Chosen. The usual search is one pass as before. With the best 1,000 sealed, the test's recall is 0.99 |

That 0.99 hid a dip. A search misses most among its last rows, and seals can leave only those. Over 60 queries on 12,000
rows, recall@100 was 0.938 with the best 340 sealed and 0.952 with 1,600. Each later band now ends at half its search's
depth, and recall is 0.98 or more at twelve counts from 0 to 3,400.
