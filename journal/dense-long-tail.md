# The dense stage's long tail: filters, listed rows and wide vectors

**Problem.** Under writes, screening sketches was only a third of the dense stage. A filtered search cost more than an unfiltered one, though it screened a seventh of the rows.
Searches with phrases or connectors were 35% of the stage's CPU, and screened almost nothing.

Figures are thread CPU from the store's `partition` benchmark, on a virtual machine with 8 AMD EPYC (Zen 5) cores. Unless said otherwise, 7 threads search 10 million real-text rows under 15,000 writes/s an index.
**The same build's times moved by up to 1.6 times between runs**, so choices within a step were compared by taking turns, search by search, inside one run.
The store's codebook was trained before the trainer's last changes, and has a search screen 360,000 to 450,000 entries where a new one has 295,000.

## Where the time went

| µs, by timers in the code | No filter | Courts | Years | Both | Bound words |
| --- | --- | --- | --- | --- | --- |
| The stage | 1,621 | 1,759 | 1,992 | 2,804 | 1,430 |
| Screening | 1,017 | 453 | 519 | 303 | 42 |
| Directories | 90 | 251 | 207 | 396 | |
| Lists and columns | 61 | 297 | 584 | 1,024 | |
| Compiling the filter, and looking up keyword rows | | 378 | 174 | 406 | 367 |
| Coarse planes | 264 | 118 | 130 | 235 | 139 |
| Tests | 132 | 273 | 272 | 522 | 362 |

Most of the rest of the last column went on finding each listed row's cells.

## Roofline

A loop that only reads cache lines out of 1 GB on 7 cores at once, in ns a line:

| Lines | Not asked for | Asked for 160 ahead, to the second cache | To the first |
| --- | --- | --- | --- |
| In runs of 68, as a cell's sketches | 20 | 8.5 | 6.8 |
| One in three, as under a date filter | 61 | 10.1 | 9.5 |
| At random | 76 | 15.9 | 15.5 |

Asking in one burst is another matter. Of 256 lines near one another, each then cost 53 ns, against 11 if asked for twice: a prefetch seems to be dropped while its page is being looked up.
A line at random in the token files cost about 280 ns however it was asked for, probably because the page tables of 17 GB miss the cache too. There the count of pages matters, not of lines.

An unfiltered search screens at 8 ns a line, so **the kernel is within a fifth of the memory's speed**, and is 60% of that search. A listed entry costs 10 ns, for 1.27 lines at most.
Counting all their lines, filtered searches are still two to three times their roofline.

## The ways to filter

| Way | Reads, for each cell scanned | Best for |
| --- | --- | --- |
| Whole runs, testing only good rows | Every sketch | Segments with no copy. Even at 50% passing it did not beat a sweep: 2,686, 1,716 and 2,165 µs against 2,081, 1,635 and 2,215 |
| Sweep the columns | 1 or 2 bytes an entry, and the sketches that pass | Wide ranges, many values |
| A list for each value, with a second condition tested in the whole column (until 43b583c) | A line of the column for each listed entry | Nothing; removed |
| A list for each **band** of values, with its own copy of the other columns | 4 to 7 bytes for each of the band's entries | A few values, narrow ranges, two fields |
| Links from keyword rows | Nothing, but 30 ns for every match | Under about 10,000 matches, and phrases |
| Sketches copied in each field's order | A fifth of the lines of sketches | Not built. By arithmetic 7% of the stage, for 75 bytes a row |
| Rows sorted by date within a cell | The same, for one field | Not built. By arithmetic 2.5% of the stage |

Mean µs at rest on one thread, 400 searches, one run each of d85200f and 227952a, while another store was being loaded. Recall was the same to three places in every row.

| Every search has | Before | After |
| --- | --- | --- |
| Dates that pass 0.01% | 764 | 486 |
| 0.1% | 3,642 | 882 |
| 1% | 2,104 | 667 |
| 50% | 2,453 | 2,810 |
| 10 courts, and the workload's other conditions | 2,786 | 1,640 |
| 60 courts, and the same | 5,407 | 2,128 |
| The workload's filters, and 2,000 candidates | 8,150 | 7,723 |

## What each change gained

Few were timed alone. These are the timers' figures, from two runs in which unfiltered screening cost 2.8 and 2.3 ns a row, so a sixth may be the machine.

| Change | µs before | After |
| --- | --- | --- |
| Pieces of 32 places, bands with their own columns, and one run for both of a cell's shelves: lists, columns and directories under two conditions | 1,420 | 710 |
| The same under years alone, which sweeps as before | 790 | 570 |
| Cells kept in the link, and visibility read from bits in place: a search with bound words | 1,430 | 1,120 |
| A copy vouches for a candidate, and each is judged once: tests under courts | 273 | 184 |
| The first rounds go best first: rows scored with no screen, unfiltered | 2,140 | 0, for 740 fewer coarse rows in all |
| Asking for a batch's pieces twice, by turns within a run: years; courts | 1,880; 1,482 | 1,737; 1,423 |
| A rare value sifts keyword rows from its sorted list, with no bitmap: the keyword stage under one case | 2,040 to 2,220 | 1,220 to 1,450 |

The last also has that stage's own changes in it. For courts and years it gained nothing that showed.

**Copies waited for merges.** They were refreshed by the thread that merges dense files, so during a large merge every filtered search looked up all the keyword rows written since, and scanned new segments whole.
Under two conditions that was 1,880 tests a search in place of 420. They catch up with the keyword commits instead. After such a merge the searches then made the new bands one by one, which took the p99 under years from 8 ms to 31,
so a new copy comes with the bands that are in demand. A later run with such a merge in it had a p99 of 6.5 ms, though it was eight times as long.

**Wide vectors.** At 384 dimensions screening was three quarters of the stage, and only 840 rows passed. One bit a dimension errs less there than two do at 64. On a million real-text rows at rest, by turns:

| Screen | Unfiltered, µs | Coarse rows | Recall |
| --- | --- | --- | --- |
| Two bits | 3,857; 3,620 | 837 | 0.970 |
| Signs, margin 1.3 | 2,484 | 1,672 | 0.969 |
| Signs, margin 1.7 (kept) | 2,235 | 2,280 | 0.970 |
| Signs, margin 2.1 | 2,315 | 3,106 | 0.970 |

The signs are cut from the stored sketch, so no row has to be filed again. With the other changes, the workload's mix went from 3,834 and 3,008 µs to 1,715 and 1,420.

**Tokens.** A document took four pages at random, and takes three, as a lone candidate of the locator is not confirmed by its life. That is worth about 5%.
With 128 vectors of 128 dimensions, the next document is asked for inside the kernel. For 100,000 such documents and 32 query vectors, five alternations gave 1,209, 891, 768, 749 and 748 µs
against 1,111, 1,227, 1,102, 886 and 765: about 15%, going by the dense stage's time in the same runs. The multiplications alone would take 380.

**Deep lists** were left. With 2,000 candidates a quarter of the time is screening, and no other step has more than a tenth.

## Results

Mean µs of the dense stage for one partition under writes, in three alternating runs of d85200f and 227952a. The searches were the ones tuned on, though each run met other writes.

| | Before | After |
| --- | --- | --- |
| Real text, all | 2,417; 2,348; 2,780 | 2,159; 1,838; 1,822 |
| … no filter | 2,607; 2,622; 2,975 | 2,079; 2,114; 2,279 |
| … courts | 2,312; 2,470; 2,822 | 2,278; 1,892; 1,917 |
| … years | 2,915; 2,992; 3,462 | 3,169; 2,464; 2,426 |
| … both | 4,194; 4,230; 5,312 | 3,331; 2,494; 2,307 |
| … one case | 2,104; 1,761; 2,627 | 1,298; 1,210; 735 |
| … connectors | 3,190; 2,756; 3,384 | 3,093; 2,145; 1,971 |
| Stand-in, 3 million, on tmpfs | 657; 786; 703 | 482; 561; 456 |
| Token stage, real text | 121; 107; 138 | 117; 101; 104 |

The first run after had a dense merge of 15 s in it. These runs timed 18 s soon after opening, while links and bands were still being made.
One run of 140 s with the last changes, a dense merge of 12 s included, gave 1,372 µs in all: 1,750 with no filter, 1,483 for courts, 1,864 for years, 1,780 for both, 569 for a case and 1,469 for connectors. Tokens took 87 and fetching 74.
It has no partner from before, and the keyword stage too was a quarter cheaper in it.

**The goals of 900 µs on real text, 350 on the stand-in, 60 for tokens and 50 for fetching were missed.** What is left is mostly lines and pages that the rule for which rows to read asks for.

## Wrong guesses

- **Allocation.** A search made 1,500 allocations, and the allocator's time was a cache miss on the next free block, not its instructions. With its buffers sized at the start, the dense stage's own are about 1% of a stand-in search. The rest are spread over dozens of callers, and were left.
- **Reading in place of prefetching.** It won in the loop above, and gained nothing in the token stage or for coarse planes, by turns within a run.
- **Distances.** Half or three times as many lines ahead changed nothing, nor did the hint. Asking for only two lines of a block doubled the kernel's time.
- **Masked loads** for a run's last block seemed free. Overlapping it with the block before, and listing short runs, took the kernel to 2.3 or 2.4 ns a row, from 2.8 to 5.4 in other runs.
- **Bands were priced by their bytes**, and were chosen where a sweep was cheaper. Each also costs about four dependent misses, and one for each cell.
- **Sorting all cells by level** for a search of a few hundred rows cost 260 µs, where counting them costs 20.
- The store's test of copies had come to use look-ups only, as its filters had few matches. It takes both ways again, and fails if a band, the sweep or either test of a row's age is left out.
