# Finding vectors that the codebook never saw, and knowing when to stop

**Problem.** 120 filings on a new subject joined a settled 60,000, and searches for that subject had a recall@100 of 0.65,
still after 330 s. Under a continuing drift some 10 s windows had 0.45 to 0.70. The cause was one assumption in the `Reach` table:
that a query whose best rows score highly has found them in high cells. That holds for clusters that have cells. A new
cluster scores just as highly, and lies scattered over whichever cells happened to be least far. Audits could not see so few
rows, none ran during a training or a move, and the only remedy was to file every row again.

The same table also made real text dear. Random queries set it for everyone, so real ones scanned a fifth of the rows.

## Rows that fit badly

| Option | Verdict |
| --- | --- |
| Widen the table for everyone when drift is seen | What we had. It needs enough new rows to be seen, and comes seconds late |
| Scan in full the rows that fit worse than nearly all trained ones | Too few qualify. On the stand-in, new subjects fit by about 0.48, and the worst thousandth of ordinary rows by 0.46 |
| Tiers of fit, each probed to its own depth | Sound, but a table for each tier, and shorter runs. Not built |
| Scan in full the worst 4%, but only until they have had their chance of a cell | Chosen. These are the strays |

The generous limit is affordable because it is temporary. It costs each ordinary put a 4% chance of being put again.

- **Cells are judged without the row itself.** k-means on any 16 rows makes a centroid that fits them. So a row counts as gaining
  only by its cosine with the sum of the others. On 10 million stand-in rows, the 400,000 strays of a move got 16 to 32 cells; on real text, about 5,200.
- **Moved rows first had a stricter limit**, as training had seen their like. That is false for rows that arrive during a training, and for a subject too
  small for the sample. They have the one limit, and the settler waits for the end of a move, so that such a subject's rows meet.
- **Settled strays stay as dead rows** among the living ones. Listing the living took 45 µs a search until the list was kept.
- **An amendment is a whole new codebook**, of 1 MiB. Sharing the old cells would have needed files that grow, and a new manifest.

## When to stop

We simulated rules on 1.86 million real passages and 2.5 million stand-in rows, in 16,384 cells, as one partition of two, from 500 queries of each kind.
Each rule was fitted so that one kind had a recall of 0.972: documents on real text, and the usual queries on the stand-in. Entries are recall and the percentage of rows scanned.

| Rule | Real queries | Random, on real text | Stand-in | Random, on the stand-in | A new subject, 60 rows |
| --- | --- | --- | --- | --- | --- |
| The gap between the k-th score and the cell, over the residuals' spread | 0.945, 3.3 | 0.864, 6.7 | 0.972, 1.3 | 0.942, 4.6 | 0.859, 3.9 |
| A normal tail for each cell | 0.955, 3.7 | 0.906, 9.2 | 0.972, 1.6 | 0.962, 6.3 | 0.890, 5.5 |
| A fixed way below the mean level of the hits' cells | 0.962, 4.7 | 0.973, 21 | 0.972, 2.9 | 0.998, 29 | 0.983, 29 |
| Late yield alone | 0.963, 5.2 | 0.977, 26 | 0.972, 3.6 | 0.996, 26 | 0.991, 49 |
| The normal tail times the yield | 0.960, 3.7 | 0.933, 12 | 0.972, 1.7 | 0.979, 9.3 | 0.926, 9.0 |
| **Late yield plus 4 / cells** | 0.966, 4.4 | 0.963, 20 | 0.972, 1.7 | 0.978, 11 | 0.950, 17 |

The last is the only one under which every kind does about equally well, so the hardest kind does not set the price for the rest. Rules that
model the geometry are cheapest for the kind that they were fitted to, and fail a new subject as the table did.

- **No one tolerance suits all data.** Fitted to real text, late yield gave the stand-in 0.92 to 0.94: its misses have a long, thin tail. Audits choose 0.07 to 0.08 for one and 0.044 for the other.
- **A count of hits in the later half** is too coarse with few rows. Following 10 rows, its recall could not pass 0.85. Weighing each row by its lateness, and following at least 32, mends that.
- **The allowance for few cells follows the tolerance**, as 50 times it over the cells. At a fixed 4 the stand-in scanned 234 cells, and at 2 it scanned 169; but at 2, real text scanned a tenth more rows for less recall.
- **Audits read the whole partition**, in about 7 s for 10 million rows. A sample of 768,000 has lists four rows deep, on which this rule means nothing.
- **Short queries at 384 dimensions had 0.956** where six made-up kinds all promised 0.97. A document less its centroid is as hard as they are, so it is another kind.
  At 64 dimensions it is harder than real queries, 0.937 against 0.976 on 10 million rows, so its target depends on the width.
- **Strays hid the yield.** Counted as found at once, they made the cells seem dry, and the first 10 s of a drift on real text had 0.945. They are left out of the mean, and a list full of them calls for eight times the cells.
- **A subject among 4,096 small topics had 0.94**, the very case that we set out to mend. There the old rows fit as badly as the new, so only half of the new were strays, and our first test,
  with 200 topics, had not shown it. Audits now try a made-up subject, small partitions doubt every row and aim higher, and no tolerance passes 0.08. It has 0.985 among 60,000, and 0.96 to 0.97 among 400,000.
- **A tolerance that rose with the best scores** (48eca6b, since removed) took the stand-in's unfiltered search from 234 cells to 168, and recall from 0.984 to 0.979. But audits of real text took it up too.
  One run with near-duplicates had 10 s windows of 0.939, and a run of the same build that ended up with no rise had 0.964 to 0.987. We did not log the first run's tolerance, so the cause is likely and not shown.
- **Counting only as many eligible rows as a partition is first asked for**, and not `candidates`, would save 70 tests. It let a narrowly filtered list come out short, and the layout test caught it.
