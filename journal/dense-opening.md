# An opening, and prefetches that are dropped

**Problem.** On six shards of 10 million real documents, with Zen 4 cores, the dense stage took 2.4 ms of a search. Its budget was 1.3. **The budget was missed:** these changes take off a tenth to a fifth.

| Part of a shard's profile, before | Share of the stage |
| --- | --- |
| Columns | 26% |
| Keyword rows' lives, in exact searches among few matches | 13% |
| Cards, in those and in the table | 16% |
| Listing and screening cells under a filter | 18% |
| Finding, scoring and testing rows | 12% |

Those are sums of symbols, and inlining blurs them.

**Method.** The store's `partition` benchmark on a Zen 3 virtual machine without AVX-512, whose load average was 80 to 600. Times are thread CPU for one partition of two, with 10 million real-text vectors unless a line says otherwise.
Variants took turns every 40 searches in one process, with a counter and a timer for each phase. **Two processes differed by up to a quarter on unchanged code, even on one core**, probably by their pages.

## Testing last

A jury's leaders change about three times over while its first rounds go by, and each was found, scored and tested.

| Option | Verdict |
| --- | --- |
| Read many rounds at once, and prove afterwards that none could have stopped | Not built. By arithmetic the proof fails for a tenth of filtered searches, and it serves only whole juries |
| A gate from cards' estimates, with tests at the end | Not built. It needs the same proof, and wide rows have no cards |
| **No search stops within an opening** | Chosen. Entries keep their rounds, so only a search that would have stopped sooner changes, and it goes further. The umpire already knew a survey's first round |

| Opening, without and with a filter | No filter: µs; rows tested | Years: µs; rows tested |
| --- | --- | --- |
| None | 1,330; 185 | 806; 232 |
| One cell in 384, or 160 | 1,325; 109 | 698; 114 |
| The same, in a later run | 1,233; 109 | 702; 115 |
| One in 256, or 100 | 1,274; 105 | 710; 110 |
| One in 768, or 320 | 1,202; 118 | 711; 128 |

We took 768 and 256. Recall@100 was 0.985 to 0.987 in every row of the table.

**Wrong guess.** We expected a sixth off every search. An unfiltered one gains about 3%. With no gate its first cells pass thousands of entries, and a bar that is guessed too high has them read again.
At 12 entries for each leader, 39 of about 50 cells were read twice. At 24, and with the shorter opening, 2 are.

## Zen 3 drops prefetches

Earlier work took long bursts of prefetches to be best. That holds only for lines in scattered pages, whose look-ups slow the burst down. Otherwise it runs as if most had been dropped. These are ns for a line in 1 GiB of huge pages, with 52 instructions of work on each:

| Lines | None | One, 24 ahead | Bursts of 16 | Of 128 | A short loop of loads first | A burst, and that loop |
| --- | --- | --- | --- | --- | --- | --- |
| At random | 96 | 50 | 31 | 26 | 25 | **22** |
| Ascending, 10 kB apart | 69 | **15** | 16 | 35 | 18 | 19 |
| Ascending, 1 kB apart | 63 | **13** | 18 | 40 | 16 | 17 |

There were no hardware counters to confirm the cause, and Zen 4 was not timed.

## What each change gained

| Change | By itself |
| --- | --- |
| The opening | 13% under a filter, and about 3% without |
| Lives by a short loop of loads, and four bytes for each candidate's bound | A life takes 13-16 ns, not 23-27 |
| Cards read in place by one kernel | No gain shown. They take 21-37 ns in every order of loads that we tried |
| Records read only for entries that go on to their cards | With the kernel, 240 µs became 186 in an unfiltered search. Those are different runs |
| A filter's tags from its matchers | 50-66 µs became 23-26, with eight keyword segments |
| The sample's rows only in the groups that a filter leaves | By courts and years, about 195 µs became 60-100, in different runs |
| Wide rows asked for a few at a time | Coarse planes 30% cheaper at 384 and 1,024 dimensions |
| Wide rows found in smaller batches | 361 µs became 257 at 1,024 dimensions. It undoes a loss that the opening had brought |
| No look-up of blank token rows for most documents | Not timed. It was 0.5% of a search in a real shard |
| No copy of the sketches in the heap | 37-43 bytes a document, by arithmetic. Searches that read the segments were not timed |

## Results

The later build's time over the earlier one's, in three runs. Words bind nothing, except in the second row.

| | Ratio | How |
| --- | --- | --- |
| 10 million | 0.87, 0.81, 0.91 | On one core, at the same time |
| … no filter | 0.93, 0.88, 0.94 | |
| … courts; years | 0.78, 0.71, 0.86; 0.79, 0.74, 0.87 | |
| … a case | 1.07, 0.86, 1.07 | |
| 3 million with texts, the whole mix, under writes | 0.74, 0.99, 0.75 | Side by side. The keyword stage, unchanged, had 0.96, 1.06 and 0.91 |
| 1 million of 384 dimensions | 0.66, 0.78, 0.99 | On one core. Searches within a case, which hardly changed, had 0.71, 0.86 and 1.23 |
| Stand-in, 200,000 of 1,024 dimensions | 1.13, 1.02, 0.89 | On one core |
| Stand-in, 1.5 million | 0.81, 0.83, 0.97 | Side by side |

## The roofline, and what stands in the way

An unfiltered search takes 1,200 µs here, and weighs 1,750 blocks of 40 lines in 710 of them. A bare loop takes 430 ns for such a block, and 120 from the cache. **So the scan is at this machine's limit for the lines that it reads.**
The other 490 µs read about 9,000 scattered lines, or 180 µs at 20 ns each. The whole is within 1.4 times of that sum.

Reading fewer of a block's lines saves little, since the processor streams a whole block at 8 ns a line:

| Fields of 64 | ns a block, in a bare loop | Cards in a search |
| --- | --- | --- |
| 64 | 520 | |
| **40** | 430 | 2,300 |
| 32 | | 3,300 |
| 24 | 340 | 5,700 |

| Idea | Result |
| --- | --- |
| 32 fields, with the new cards | 2% dearer |
| Bursts of 2, 4 or 8 blocks' prefetches, which gained 38% in a prototype on Intel | 39-46% dearer in the bare loop |
| Asking for the second-level cache | No change |
| A column's lines together, across a cell's blocks | Twice as dear |
| Capping a promise at 5 to 6.5 deviations, so that far cells' blocks of small factors are skipped | About 1% fewer blocks, for up to 0.002 of recall. A cell's factors are too alike |
| Bit planes | Not built. By arithmetic 44 planes tell as much as 24 fields, and take 310 ns for 256 entries |
| Signs in the sorted copies | Not built. By arithmetic they save 110 µs of 700 and cost 60 in cards. They would save 30 bytes a row |
| A tighter card, with the length of its error | Not built. By arithmetic 2% |

What is left is to read fewer entries. Real queries have a recall of 0.985, and a tolerance half as high again takes a quarter off for 0.971. But [made-up details](dense-juries.md) have none to spare.

The rest of a search is small. On a real shard's search threads, the token stage was 1.0-1.5%, the store's views and lists 1.1-1.5%, the allocator 1.2-1.4%, and metering and the scheduler 0.4%. We left them alone.

## The top ten that differ

One long run of 0.5.0 shared 123 of 130 hits with an exact float pipeline, which is 0.946. Its answers were not kept, so the checker now gives the likeliest reason for each miss.

| Run | Overlap | Pages with 0; 1; 2; 8 misses | Token scores within rounding | The dense stage missed it | A document that is no exact candidate took its place | Other |
| --- | --- | --- | --- | --- | --- | --- |
| 20 million on 64 cores, before these changes | 536 of 545 | 46; 9; 0; 0 | 3 | 4 | 2 | 0 |
| 600,000 on one machine | 5,768 of 5,815 | 584; 35; 2; 1 | 33 | 6 | 7 | 1 |

Misses mostly come one to a page, but one page lost eight. Such a page among 13 gives 0.94 by itself, so that figure needs no fault, and a verdict needs far more pages.
That page's query had two words. The three misses that the report prints were keyword candidates, and each led the last hit's exact token score by 0.000011. So rounding swapped two groups of tied documents.

Later, three runs of ten million with about seven pages each had 0.941, 0.934 and 0.983, and 0.5.0 had 1 three times. So both ran side by side on 1.1 million real documents, after their audits, with one checker:

| Program | Overlap | Recall@100, unfiltered | Pages with 0; 1; 2; 9 misses | Rounding | The dense stage | No exact candidate | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 7,403 of 7,498: 0.987 | 0.987 | 709; 80; 3; 1 | 44 | 26 | 21 | 4 |
| 0.6.0 | 6,463 of 6,546: 0.987 | 0.979 | 611; 75; 4; 0 | 36 | 19 | 28 | 0 |

No regression shows at that size. But at these rates seven pages lose four hits only once or twice in a hundred runs, so two such runs are chance only if they checked the same searches. We did not find out whether they did.

## Thin recall at 384 dimensions

With 200,000 stand-in documents in one partition, unfiltered recall@100 was 0.955 over 401 searches, and 0.951 with 5,000 near-duplicates. The last was the same before and after these changes. Real text had 0.983.
One cluster of such a size, whose audit had chosen a tolerance of 0.090, had 0.942 over about 20 searches. The audits here chose 0.024 and 0.030, and expected 0.968 or more.
The program from before these changes also had 0.950 to 0.970 in such a cluster. Audits overlook the rows that signs hide, which is our guess for the gap. **Neither that nor the 0.090 has been traced.** [The guess was wrong](dense-wide-recall.md).
