# Filtered dense search

**Problem.** A fifth of the stand-in's searches filter on a court or on dates, which pass from under 0.1% to over a third
of the documents and have nothing to do with the query. Recall must still be 0.95. Fields live in the keyword index, in
another row order and at another commit, so a dense row cannot simply be asked whether it passes.

All figures are for one partition of eight, with 2.5 million rows, on one thread of an AMD EPYC virtual machine. Other work
kept all its cores busy, and times moved by up to two times between runs: trust the ratios.

## Which cells

The best 100 of 1% of the documents are among the best 10,000 of all, and lie in many more cells. The rule in
[codebook-training.md](codebook-training.md) handles that with no count of matches. At 2% it scans about a tenth of the cells.

## How to find their matching rows

The `recall` example at 853aacb; µs a search, the median of three alternating runs. Its model finds each matching row by
a look-up, as the store first did.

| Passing | Recall | Whole cells, testing good rows | List matches, score those in the cells | List matches, score all |
| --- | --- | --- | --- | --- |
| 50% | 0.981 | 1,134 | 5,937 | 39,009 |
| 17% | 0.987 | 3,043 | 8,241 | 20,907 |
| 5% | 0.985 | 4,445 | 5,074 | 9,255 |
| 2% | 0.977 | 7,067 | 2,932 | 5,433 |
| 0.5% | 0.981 | 13,520 | 1,126 | 1,237 |
| 0.1% | 0.992 | 36,553 | 820 | 551 |
| 0.01% | 1.000 | 86,207 | 259 | 226 |

The design had been to score all the matches of a narrow filter and probe for a wide one. Scoring all is a little faster
below 0.1%, but gives another answer, so the choice would need an exact count of live matches. The first two give the same
answer, so an estimate may choose between them.

The trouble is the middle, where most of the workload's filters are. Both ways cost five to ten times an unfiltered search.
Yet at 2% only about 5,000 rows need scoring: nearly all the time went on the cache misses of listing 50,000.

## A copy of the fields in dense order

| Idea | Verdict |
| --- | --- |
| Cache each filter's bitmap | Date ranges seldom repeat. Not built |
| Keep a link from each keyword row to its dense row | Still a miss for each match, and 8 bytes a row. Not built |
| Send fields with dense puts | The writers are independent; the dense one does not know them |
| Copy the field columns into dense row order, in the background | Built (f3a4b67): about 3 bytes a row |

The copy is a superset, so being out of date can only cost time, provided that every row whose fields may have changed
is included. Each of the four conditions that ensure this was removed in turn, and `copied_fields_never_hide_a_match`
failed each time.

The store's `partition` benchmark at 853aacb, under 3,750 writes/s, with the workload's filters; three alternating runs of
20 s, in thread CPU. Each run starts with no copies, and that time counts.

| | Filtered, mean µs | Filtered, p99 ms | Unfiltered, mean µs |
| --- | --- | --- | --- |
| Look-ups or whole cells | 6,965; 7,094; 5,588 | 22; 23; 16 | 541; 544; 406 |
| With copies | 1,732; 1,915; 1,756 | 9.5; 8.7; 10.1 | 486; 571; 489 |

## Wrong guesses

- The compiler was trusted to vectorise the pass over a column (feba93f). It took 0.8 ms for a court and 1.0 ms for a date
  range. Written out in AVX2 it takes 0.18 and 0.23 ms. A test of one row compiles in a microsecond.
- Copies were first kept up from the start, which brought a bulk load's dense compaction to 13 µs a document. They now
  wait for the first filtered search, and it is 3 µs.

- A pass over the column was thought cheap enough. On a busy machine with 5 million rows it waits on memory, twice a
  search. The rows of each value asked for are now kept (548915f), and only ranges need a pass.
- The choice between copies and look-ups then favoured look-ups too much. With both rules drawn at random within one run,
  searches on small courts took 2,649 µs under the old and 1,653 under the new (98ffdbb). Prefetching 24 or 160 rows
  ahead instead of 64, in the same run, gained nothing.
- Listing the matches of the probed cells with fewer branches (3853888) looked worth a third in a profile, and gave under 5%.
- Looking up a batch of candidates' keyword rows together (4bfe215) gave 1,993 µs against 2,041 within one run, where
  unfiltered searches differed as much by chance. It was removed. Offering rows in larger batches gained nothing either.
- The copies first served only the last 400 commits, so later pages of a search went without. They scanned whole cells
  until that had cost as much as listing would, but the tests of rows were not counted. With every search filtered to 1%
  and one a second paging, dense search cost 8.3 ms, and p99 was 259 ms. With both mended (0420011) it was 3.2 and 36 ms;
  one run each, on 2.5 million documents in two partitions.

On a virtual machine with four busy AMD EPYC threads and 5 to 6 million rows, as one partition of four, these changes and
a smaller recall margin took a filtered dense stage from 2.4 ms to between 1.5 and 2.0 over several runs, and an unfiltered
one from 0.49 ms to between 0.34 and 0.47.

## Only the probed cells

A bitmap of each whole segment was still made for each search. Since 9516570 a named value's rows are kept with their own
directory of cells, and a range is tested only in the probed cells. Rows are also screened by their
[sketches](dense-sketches.md), so the gains below are of both together. One partition of two, with 10 million rows, under
writes; µs, the median of three alternating runs.

| Filter | Passing | Whole bitmaps | Only the probed cells |
| --- | --- | --- | --- |
| The largest courts | Over 5% | 2,433 | 894 |
| Middling courts | About 1 to 5% | 2,076 | 779 |
| Small courts | Under 1% | 1,830 | 718 |
| 1 to 10 years | About 11% | 3,433 | 1,318 |

| The ways, as they stand | Cost grows with | Best for |
| --- | --- | --- |
| Whole cells, testing good rows | The probed rows, and tests in inverse proportion to the share passing | No copy, and many matches |
| Look up every match | The matches in all cells | Rare values and phrases |
| A bitmap of the whole segment | The segment | Nothing; removed |
| Test a column in the probed cells | The probed rows, at 1 or 2 bytes each | Ranges |
| A value's own directory | The matches in the probed cells | Named values |
| A value's own copy of the sketches | The same, with fewer misses | Not built: 18 more bytes a row for perhaps 4% of the stage |

Rows whose fields might have changed used to be kept for a minute, for the sake of later pages, and sorted twice a second.
Now only the living are, and a later page uses the lists of its own time.

**Left to try.** A filtered search ranks all cells again on each shard, in about 30 µs, as the gateway's hint is too short for it.
