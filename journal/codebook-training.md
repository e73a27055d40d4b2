# Training codebooks, and how far to probe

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
- **A target of 0.97 left some tests at 0.949.** It is 0.975. Purely random queries were the weakest, and became a class.
- **Audits ran on rows that had trained the codebook**, which fit it better than other partitions' do. A hash of a row's
  contents now says whether it may train or measure.

## k-means

Six rounds on 32 rows a cell. Seeds are chosen in 16 stages, each the worst served of 8 random rows. One run of each, on
2.5 million rows:

| Seeds | Rows scanned and recall, as 1 partition of 8 | As the only one |
| --- | --- | --- |
| Random (476bb1a) | 23,200 at 0.974 | 146,300 at 0.988 |
| Staged (853aacb) | 20,300 at 0.978 | 115,800 at 0.985 |

Training 16,384 cells took 47 to 78 s of one thread on a busy machine, and filing 2.5 million rows again about 30 s more
on each replica. Cells reach that limit at a million rows a partition, so a bulk load trains at about 16,000, 130,000 and
a million rows, and is ready before it ends. Steps of a move sent back to back held up other dense writes for 2.5 s on
an overloaded machine, so a step is now smaller.

## Results

The `recall` example at 853aacb, as one partition of eight: 200 queries, each a document plus noise of length 0.5.
Recall is estimated from this partition's exact ranking. The machine was busy, so the times are rough.

| Shape | Rows | Recall | µs | Random queries | Worst filter, 0.01% to 50% |
| --- | --- | --- | --- | --- | --- |
| Stand-in | 2,500,000 | 0.981 | 555 | 0.967 | 0.977 |
| Stand-in, as the only partition | 2,500,000 | 0.985 | 2,723 | | |
| A fifth are near-duplicates | 500,000 | 0.986 | 891 | 0.991 | 0.985 |
| Uniform random | 300,000 | 0.989 | 3,809 | 0.987 | 0.981 |
| 768 dimensions | 800,000 | 0.997 | 62,132 | | |
| 100,000 drifted rows, before any audit | 600,000 | 0.852 | 1,385 | | |
| The same, once the trainer has acted | 600,000 | 0.987 | 2,715 | | |

On a cluster of four partitions and 300,000 documents, with every new vector from a new region, `tidemark bench` measured
0.986 unfiltered, 0.989 filtered and 0.980 for freshly written neighbours (0e82cbc).

**Misses.** At 768 dimensions recall holds but cells save almost nothing. The likely cause is that the stand-in's 4,096
topics are then orthogonal and about as many as the cells, so a topic without a cell is scattered everywhere. We have not
confirmed it, nor tried real embeddings. And a search scans more rows than the prototype's fixed 96 cells did (14,700, for
0.954): that is the price of the margin, and of serving the hardest queries as well as the rest.
