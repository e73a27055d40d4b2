# A table of cells, and a rule that lets it be a cache

**Problem.** On real text the dense stage cost 3.0 ms a search, of a budget of 0.9. A cell's entries lay in a dozen segments, each with its own directory,
lists and columns, and every search read whole sketches. A prototype with one table of cells had been 3.9 times cheaper, but gave other answers than the
segments did, so old views and holds could not use it.

**Method.** The store's `partition` benchmark with 10 million real-text vectors and their fields, as one partition of two, with no texts. Times are thread CPU on a
virtual machine with AMD EPYC (Zen 5) cores, beside other work that kept its load between 25 and 120, with the files on tmpfs. **Times moved by half from one minute to the next**,
so options alternated every 50 searches within one process, and builds ran side by side.

## The rule

| Option | Verdict |
| --- | --- |
| Keep a bar for each round, as in version 5 | The first rounds rank their entries in grades, which two layouts would have to do alike. A partition's bars also depend on its neighbours' absence |
| Define the rule on the prototype's six-bit vectors | Every width and every hold would need those. Not built |
| **A row competes by the lesser of its score and its sketch's promise** | Chosen. It is an exact top k of a function of the row, so any layout and any order of reading give the same list |

At 10 million rows, the table and the segments gave the same digest for 1,000 searches. `the_table_and_the_segments_give_the_same_lists_at_every_view` compares them under edits, moves and restarts.

### Why splits need no other version

This was the plan. [one-dense-rule.md](one-dense-rule.md) has what was built, which redefined the version before its release.

A pass decides by three things: the best `followed` merits with the rounds that found them, the count of sound rows, and the merit at the band's rank. Rounds and levels follow from the
query and the codebook alone, and a merit from one row. So the children of a partition can each report, for every round up to some reach, their best `followed` entries by merit and their count.
The best of the merged lists are the parent's, and a gateway that applies the same stopping rule with the parent's slots gets the parent's answer, bit for bit. It asks again if the reach was short.
That serves holds from before a split. To stop once for the whole cluster, it passes all the slots, from the commit of a switch on. The version fixes the function, and the slots are its argument.

### Later seals

The prototype searched for the partition's share alone, and went deeper only after later seals. The band's last rows are then too often missed.

| The first pass follows, with two partitions | Lowest recall after later seals, with 2, 4, 8 and 32 partitions |
| --- | --- |
| 60 rows, for a band of 73 | 0.945, 0.874, 0.871, 0.968 |
| **86 rows, as if the band were its share** | 0.974, 0.964, 0.962, 0.968 |
| 113 rows, for a band of 83, as in version 5 | At least 0.95 |

Those were measured with version 5's bars, in the vector tests' model. We also wrote a variant in which missed neighbours take sealed rows' places, which would allow the first row. It was dropped before it ran: a newcomer
may then land among the hits, and two tests rightly forbid that. So ordinary searches have a recall of 0.98, and pay for it.

## What each change gained

µs a search at rest, with recall@100 over 1,000 searches. Each row changes one thing from the first, in one run.

| | All | No filter | Courts | Years | Both | Recall |
| --- | --- | --- | --- | --- | --- | --- |
| The table, with a margin of 1.7 | 1,063 | 1,173 | 937 | 967 | 1,195 | 0.984 |
| The same rule on the segments | 1,610 | 1,857 | 1,356 | 1,591 | 1,402 | 0.984 |
| No growth of the tolerance | 1,161 | 1,272 | 1,021 | 1,011 | 1,401 | 0.987 |
| Three times the growth | 1,031 | 1,155 | 896 | 899 | 1,133 | 0.979 |
| A margin of 1.4 | 1,067 | 1,171 | 950 | 949 | 1,231 | 0.984 |
| A margin of 1.1 | 1,023 | 1,085 | 942 | 976 | 1,225 | 0.983 |
| Half of the columns, not five eighths | 1,115 | 1,263 | | | | 0.984 |
| All the columns, with a margin of 1.4 | 1,051 | 1,154 | | | | 0.984 |
| A tolerance of 0.12, where the audit chose 0.08 | 899 | 983 | 809 | 803 | 1,026 | 0.965 |

- **Reading fewer columns gained nothing here.** What it saves in lines it spends on rows that pass in vain. It stays for memory-bound hosts and wide rows, where we have not shown that it pays.
- **The margin hardly moves recall**, since a row that is found by its second entry counts as late, and so widens the search. It is 1.3.

These came one after another, so their figures are from different minutes:

| Change | Gain |
| --- | --- |
| The table alone, scoring each entry that passes from its segment | None: 1,597 µs against 1,151 |
| Testing [cards](../docs/internals/cards.md) before finding rows | 1,511 to 1,260 |
| Prefetching in bursts | 1,260 to 1,009, beside 1,627 for version 5 |
| Checking a row's birth at once, and not probing for a second candidate | About a tenth of the profile |
| Finding rows in the order of their cards' bounds | 1,037 to 974, in one run |

Under 15,000 writes a second, before the last of those, side by side for 60 s, once:

| µs | Version 5 | The table |
| --- | --- | --- |
| No filter | 2,005 | 1,332 |
| Courts | 2,045 | 1,191 |
| Years | 2,458 | 1,131 |
| Both, with the gain from cards | 2,673 | 1,671 |
| Applying a write to the keyword and dense indexes, cards included | 9.2 | 17.5 |
| Memory, bytes a document, cards included | 317 | 615 |

**That is 1.5 to 2.2 times, where the prototype promised 3.9. The budget of 0.9 ms is not met.**

## Hard cases and small indexes

One shard had 500,000 real documents, 2,000 writes and 120 searches a second. 0.4.0 ran beside it, once for each case, at load averages of 150 to 1,200. No checked answer broke a promise.

| Case | Dense CPU a search, µs: 0.4.0 | Version 6 | Its lowest recall in 10 s, on a few answers |
| --- | --- | --- | --- |
| Drift | 1,979 | 1,542 | 0.955 |
| Dump | 1,918 | 1,600 | 0.980 |
| Mass seal | 8,157 | 3,597 | 0.950 |

At 200,000 stand-in rows and at rest, the table gains nothing over the segments: 328 µs against 334. One idle cluster of that size had a recall of 0.973, but 0.945 over its six checks of fresh queries.

The benchmark's searches at rest used not to reach the table, since their view was one commit older than it. The figures here are from `--dense-only` and from runs under writes.

## The roofline

An unfiltered search scans 270 cells: 47,000 lines of columns, 3,400 cards, and about 650 rows that take four to seven lines each. That is 55,000 lines, or 270 µs at the 5 ns that a prefetched line takes in huge pages.
It took 800 to 1,100. Columns ran at 7 ns a line, but lines at random took 25 to 60.

**Wrong guess.** We took a prefetch to be free wherever it stands. In a loop over 640 MB with 80 instructions between prefetches, a line took 9 ns in huge pages and 69 in small ones. In bursts of 128 it took 8 and 27.
Cards behaved as small pages do, although the kernel reported huge ones. We did not find out why.

## Upkeep

| Option | Verdict |
| --- | --- |
| A short list of edits that have reached only one index | A third of the entries, but a second path in every search. Not built |
| Each search looks up recent keyword rows, as it does for the copies | Not built, for the same reason |
| **Every pair of rows within eight commits gets an entry** | Chosen. It costs most of the 8 µs above |

## Left to try

- Spending the spare recall was tried later: [the audit has none](dense-stage-costs.md#the-audit-has-no-recall-to-spare).
- Keep each card beside its entry, so that a cell's are in one page. That takes 120 more bytes a row.
- Stop keeping the copies of fields while the table serves every filter.

## A second look

Under writes, the stage's hottest instructions were prefetches, which we take to be waiting for their pages. We tried ten changes at once in one store of 7 million real documents under 10,500 writes/s.
Each search drew each change at random, and we compared the times of the same query with and without it, over 34,000 searches. A switch that did nothing showed -0.3%.

| Change | The whole stage | Kept |
| --- | --- | --- |
| Asking for a batch's directories and tails in bursts | -1.8%, and -3.6% by courts | Yes |
| Finding rows in the segments in bursts | -1.7% | Yes |
| Asking for each part's first sketch in a burst | -1.2% | Yes |
| Asking for keyword rows' lives in bursts, with their second lines | -1.2%, and -9.8% with required words | Yes |
| Bursts for records, or for the pages of columns; four times as many entries before a contest; twice the lines ahead | Within 0.5% each | No |
| A margin of 1.05 spreads; six eighths of the columns | +1.1%; +1.0% | No |

**A better order of cells was not to be had.** We expected a cell's spread along the query to predict its best rows. With the same rows and 400 real queries, these many cells held 98% of the true best 50.
The means and covariances came from half of the rows, and recall was counted on the other half.

| Cells ranked by | Cells | Entries |
| --- | --- | --- |
| The centroid's direction, as today | 326 | 290,000 |
| That, favouring large cells or small ones | 316; 348 | 299,000; 290,000 |
| The mean of the entries | 378 | 373,000 |
| That plus two deviations, alike in every direction | 354 | 320,000 |
| That plus two deviations, by the full covariance | 372 | 327,000 |
