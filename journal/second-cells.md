# Reading fewer dense rows: a second cell for each

**Problem.** An unfiltered search of 10 million real-text rows screened about 500,000 sketches, and the kernel was already near the speed of memory
([dense-roofline.md](dense-roofline.md)). The stage had to become nearly three times cheaper, so it had to read less.

## Counts

A throw-away simulation had 10 million real-text rows as one partition of two, and 1,280 of the workload's queries. Entries are the sketches that
the yield rule reads for a recall of 0.965, as a percentage of the rows. There are 16,384 cells unless it says otherwise.

| Option | Sketches, % | Cells read | Verdict |
| --- | --- | --- | --- |
| Trained on 524,000 rows, as it was | 3.6 | 520 | |
| k-means in the metric of the queries; of the documents; of whitened documents | 4.4; 5.1; 4.5 | 650 to 790 | All worse. We expected the first to win, as it minimises the error of a score |
| Ranking cells by their true means, not by direction | 4.2 | 660 | Worse: a loose cell's spread makes up for its short mean |
| Trained on 4 million rows. The rest of this table starts from this | 3.0 | 450 | Those rows come too late in a load |
| A cell's mean plus three times its spread along the query, from the full covariance; from its diagonal; from 8 axes | 2.7; 2.9; 2.9 | 420 to 450 | A tenth at best, for 64 times the ranking |
| A bias for a cell's size or tightness | 2.9 to 3.1 | | Nothing |
| Four tiers of fit in each cell, each probed to its own depth | 2.8 | 1,600 tiers | No |
| Ranking again, by the query plus its first hits | 3.2 | 470 | Worse |
| 32,768 cells; 65,536; 262,144 | 2.5; 2.1; 1.3 | 770; 1,200; 3,000 | Puts and ranking cost in proportion, and training needs 4 million rows. Two levels could do no better than these |
| A second cell: the next nearest | 2.7 | 200 | |
| **A second cell that is off in another direction** (SOAR) | **2.0** | **150** | Chosen. It is as good as 65,536 cells, in an eighth of the runs |
| … for only the half that fits worst | 2.3 | 230 | We give it to 85%, which spares near-duplicates that have a cell |
| … chosen from 32 candidates, not from all | 2.1 | 160 | We use 64, which finding the first cell yields anyway |
| A third cell; a fourth | 1.75; 1.7 | 90; 64 | Not worth the memory |
| Skipping an entry by the score of its row's other cell | 45% fewer, for 0.004 of recall | | Hardly fewer lines: 10 million rows have 5.8 million different pairs of cells |

On the stand-in, at a recall of 0.98, second cells took 1.3% to 0.63%, and under a filter of a tenth 10% to 4.3%.

Training on 1 million rows in eight short rounds, each keeping 0.7 of the earlier ones' sums, took 2.5% to 2.3% at the same cost. So three quarters of the
sample train, in nine such rounds. Moving the centroids to their rows' means afterwards, with no move of the rows, gained nothing.

With sketches of 1 bit a dimension, 21,500 entries pass for the recall at which 2 bits pass 1,300. That is no gain at 64 dimensions.

## Stopping

We tried the yield rule times a function of the gap to the last score, of the cells scanned, and of how many hits had been met in both of their cells. At equal
recall all were within a tenth of the plain rule, and each cheaper one failed some kind of query. So the rule stayed, with other numbers:

- A search may stop after 12 cells, not 50, and a small partition follows 24 rows, not 32.
- Rounds add two fifths, not a quarter. That reads as much at equal recall, in 9 rounds where there were about 15.
- Real text gets a tolerance of 0.09, and a recall of 0.974. Each half point less would save a tenth of the sketches.

The stand-in's unfiltered searches would do with 36 cells, and read 55 to 65. Its filtered and noisy searches set the tolerance: at the one that gives the unfiltered
0.97, a filter of an eighth has 0.93.

Two things failed in the product:

- **Screening a round by its middle level** (7884de6) passes fewer rows, but near-duplicates have tiny margins, and it lost all of them at once. Each pair of
  levels has its own bar instead (cba0454), which also frees rounds to be long.
- **Counting only the first band's rows**, and not `candidates`, made lists short, as it had before. A neighbour that one band missed stays missed.

## Results

The store's `partition` benchmark, on a virtual machine with eight AMD EPYC (Zen 5) threads. One build searched the same 10 million real-text rows under a codebook of the
earlier kind and under a new one, 1,200 times each.

| Search | One cell: sketches, cells, recall | Two cells |
| --- | --- | --- |
| No filter | 509,000; 835; 0.976 | 300,000; 280; 0.974 |
| Courts | 61,000; 1,670; 0.978 | 43,000; 650; 0.981 |
| Years | 70,000; 1,580; 0.978 | 49,000; 565; 0.973 |
| Courts and years | 11,700; 5,870; 0.984 | 8,300; 3,050; 0.981 |
| Searches that go past the gateway's hint, and rank every cell | 43% | 20% |
| Mean µs at rest, in three runs side by side | 1,217; 1,296; 1,211 | 1,257; 1,079; 1,362 |

**The counts fell by two fifths, and the time at rest hardly fell.** The sketches were only about half of a search. The rest follows the 2,000 rows that pass and
the 300 that are tested, and a second entry that passes costs one more miss, to find its row. The new store was also in four segments against two, and spent 12% of its time on
checksums of pages that had been evicted.

With eight searchers under 15,000 writes/s, the stage took these µs. The builds did not alternate, as the disk holds one such store, and the later one has all the other changes to the
stage of that time too.

| Partition of 10 million | 67167cc | 19356c7 | Goal |
| --- | --- | --- | --- |
| Real text | 1,441; 2,002; 1,459 | 1,302; 1,221; 1,348 | 900 |
| … plain words | 1,791; 2,469; 1,737 | 1,364; 1,320; 1,475 | |
| The stand-in, with short texts | 587 | 705; 575 | 350 |

**Both goals were missed, and the stand-in gained nothing that showed.** On the real-text store, recall was 0.978 with no filter and 0.976 to 0.996 with one. Under a drift on 900,000 documents, the
worst 10 s had 0.976 on real text and 0.975 on the stand-in.

A row takes about 22 bytes more on disk, and 15 more in memory for its second sketch. Copies of fields grow by 85%. Finding both cells takes no longer than finding one did, as the
scores stay in registers. Dense merges cost about a third more. Merging by runs, in place of sorting every entry, needs a third of the
memory, but saved no time that showed through the noise.

**Small partitions still cost too much.** One of 2.5 million rows screened 79,000 sketches, so four read about as many as one large partition. But each passes and tests half as
many rows as the large one, in as many rounds, and together they took about twice as long. The goal was 1.4 times.

## Dips in recall

| Seen | Cause | Done |
| --- | --- | --- |
| A top-10 overlap of 0.93 under a dump | The checker broke ties of token scores by document number, and the product by key. Near-duplicates tie. On the same answers, aimed searches had 13% fewer hits by the first order | The checker breaks ties by key too. That run has 0.982 |
| 0.88 to 0.97 for phrases under a mass seal | Near-duplicates share their cells, so a search finds all of them or none. A few in a hundred lost most of their list, and one of those decides a mean of eight. Over 600 checks of each kind, phrases have 0.982 | A crowd among the newest rows gets a cell of its own |
| 0.92 over eight searches for fresh filings | We found no fault. A few words of a filing are among the hardest queries, and single ones have 0.83. Over 600 checks they have 0.986 | Nothing |
| 0.956 at 384 dimensions | Audits left out the rows that had trained the codebook, and a search among fewer rows misses less. In a simulation among all rows, a document less its centroid is exactly as hard as real queries | Audits search all rows, and count only the unseen. Recall is 0.973, for 1.4 times the cost |

The first three were measured on 600,000 documents, in one run each.
