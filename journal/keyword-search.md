# Finding the keyword top k

The executor that is in use is the third: see [sweeping sketches](keyword-sketches.md).

## The problem

The keyword stage is the largest cost of a search, and it runs on every partition. It must be exact, under
statistics from outside the segment, with the same bits in any layout. A prototype measured 0.30 ms for a
2.5-million-document partition with a rarest-first executor, ten times less than tantivy. It had two gaps: its lead
had nearly gone by 23 words, and it added scores as 32-bit integers.

## Scores: ordered floats, not integers

Integer sums do not depend on order, which is why the prototype chose them. But the API promises a relative error
under 1e-4 for every score. A word in all of 400 million filings has an idf near 1e-9, and a long filing shrinks its
score further, while 1,024 rare words can add up to 2e4. With the precision needed, that is a range of about 1e22,
more than 64 bits hold.

A rarest-first executor already adds terms in one order, and the terms before the lead are absent from the row. So
we fix that order from the cluster-wide statistics and add f32s. The worst error is 1,024 roundings, 6.2e-5.
The idf comes from the `libm` crate, so that it does not depend on a machine's C library.

## The first executor: leads, then a sweep

Short lists lead, as in the prototype. In place of its dense leads and masks, all remaining lists are swept into one
byte a row, and only rows whose byte reaches the threshold are scored. Rows are sorted by length, so a window's
score follows from tf by a 16-entry table, and the bound is nearly exact.

The prototype was rebuilt for AVX2 and run on the same corpus and queries, sharing one core with ours (depth 30):

| | Mean, µs | p99, µs |
| --- | --- | --- |
| Prototype | 469 | 3,434 |
| Ours, before the last two gains below; three runs | 337-354 | 1,405-1,429 |

The prototype's own 0.30 ms was measured with less other load, so only that ratio carries over. On separate busy
cores an earlier version of ours took 386-512 µs against its 432-435: noise between cores was larger than most of
our gains. After that we compared variants only by running them together on one core, which repeats to about 1%.

Without AVX-512 the sweep is dearer: 489 µs with AVX2 and 754 µs portable, against 364 µs, in consecutive runs.

### What was tried

| Change | Result | Kept |
| --- | --- | --- |
| Sweep whole zones from the start | 9,614 candidates for a 50-word query, as the first zone has no threshold | No |
| Windows that start at 512 rows and adapt | About 1,200 candidates | Yes |
| Leave unswept the lists worth 5%, 20%, 35% or 50% of the threshold | Flat from 20% to 35%; long queries prefer less | 25% |
| Lead almost never | 648 µs against 435 on 2-8 words | No |
| Probe every row of a 1% filter | 1,304 µs against 680 for sweeping and masking | Only below 1 row in 512 |
| Prefetch list heads and the next bitmap's words | 1-2% | Yes |
| Score a window's tfs first, then spread them (8bb4e58) | 5% slower | No |
| End a window's sweep, or a line's, once few rows are in reach | 1%, and nothing | No |
| Bitmaps from 1 row in 48, not 128 | 3% quicker, and 771 B a document instead of 844 | Yes |
| Take 512 rows through all bitmaps in registers | 10% on ordinary queries, 20% on common words | Yes |
| Files mapped in huge pages | 5-7% | Up to the file system |

A wrong guess cost time here. The profile put half of the sweep on a load, so we took it to be waiting on memory and
tried prefetching and fewer bytes. A small test of the loop alone showed 3.0 ns a word from the first-level cache and
3.4 ns from memory. On a shared core the cost was the 512-bit stores, and keeping sums in registers removed them.

The profile is now flat: no line takes more than 4%.

## The second executor: one pass, under a guessed threshold

On 64 cores the first executor took 3.4 ms a search over two partitions of 10 million, half of all the CPU. The aim was
1.5 ms. We gave the benchmark such a partition (22 segments, depth 70, the workload's filters) and counted the work.

| First executor, 1,050 µs a search | µs | What it did |
| --- | --- | --- |
| Leads | 350 | 9,000 rows scored exactly, at 30 ns each; each lead decoded the later lists again |
| Sweeps | 460 | 59,000 postings in blocks, and 95,000 words of bitmaps |
| Filters | 200 | A column of 20 MB swept for every range of dates; bitmaps copied for every court |
| Look-ups | 45 | |

Given the final threshold in advance, it was only 25-30% quicker, so priming alone was no answer. Leading every sparse
list was 60% slower. So we replaced it (856fd80). Each list is now read once, in windows. Rows carry a one-byte bound
until they are nearly sure of a place, and only 300 get an exact score. Filters test the candidates.

Leads had also found good rows early. A guess replaces that: the small segments are a sample, and a segment is searched
again if the guess that it had turns out too high. Stored k-th impacts were the other choice. They need a format change,
know nothing of filters, and come from one word where the threshold comes from several.

The two were run alternately, three times each, on one core of a busy machine, and their scores added up to the same sums.

| 10 million documents, µs | First executor: means | fd89b61: means | p99, medians |
| --- | --- | --- | --- |
| Standard mix, with its filters | 1,089, 915, 1,040 | 535, 672, 563 | 4,353 to 2,439 |
| 2-8 words | 775, 584, 683 | 367, 429, 377 | 2,395 to 1,288 |
| 9-24 words | 2,922, 1,991, 2,317 | 1,117, 1,228, 1,150 | 5,021 to 2,524 |
| 50 words | 7,417, 6,104, 6,569 | 3,421, 3,896, 3,496 | 9,675 to 5,038 |
| 200 words | 31,619, 26,216, 27,199 | 13,580, 17,888, 13,874 | 33,242 to 18,263 |
| Seven common words | 2,491, 2,230, 2,597 | 1,706, 2,166, 1,755 | 3,456 to 2,276 |
| One court | 1,211, 1,021, 1,027 | 637, 810, 653 | 3,596 to 2,093 |
| Dates, 50% | 2,799, 2,701, 2,575 | 552, 633, 559 | 5,324 to 2,110 |
| Dates, 10% | 2,046, 2,516, 2,338 | 652, 745, 662 | 4,929 to 2,201 |
| Dates, 1% | 2,027, 2,854, 2,426 | 924, 1,156, 959 | 5,045 to 2,974 |
| Dates, 0.01% | 2,711, 3,372, 2,993 | 2,383, 2,746, 2,764 | 7,042 to 6,189 |
| Phrase | 911, 1,033, 947 | 805, 961, 836 | 12,034 to 7,731 |
| Proximity | 537, 581, 571 | 519, 644, 528 | 1,742 to 1,569 |
| AND and NOT | 510, 588, 542 | 552, 836, 576 | 1,531 to 1,507 |
| Standard mix on 1 million, depth 100 | 202, 279, 217 | 152, 158, 163 | 763 to 489 |

That is 1.85 times quicker by the medians, and 1.7 side by side on one core. **The aim needed 2.3.** The gain is smaller on
smaller partitions. In the store's benchmark (4 million documents under writes, depth 30, with the checks for damage that
were added meanwhile), plain searches went from 413, 393 and 382 µs to 303, 296 and 274. Filtered ones went from 754, 713 and
683 to 722, 1,109 and 422. Two further runs gave 615 and 477, and a profile of those did not explain the slow one.

A filter of 0.01% is a day that has not been asked for before, and nearly all its time is one sweep of the column. A
query with a condition still builds a bitmap of all rows for each of its words.

### What was tried

Variants took turns query by query in one process, each at a different place in the list of queries, which repeats
to about 1 µs in 500. Builds were compared side by side on one core. Times are for the standard mix on 10 million.

| Change | Result | Kept |
| --- | --- | --- |
| Guess at 0, 0.5, 1, 1.5 and 2 deviations below the expected place | 665, 624, 602, 596, 603 µs; 29%, 15%, 5%, 4% and 0.2% of the rows searched twice | 1.5 |
| Tiny segments last | Nothing, and more offers on 1 million | No |
| Choose a dense sweep's candidates in a second pass | 652 to 613 µs | Yes |
| Windows of 4, 8, 16 and 32 zones | 648, 561, 522, 503 µs | 32 |
| Prefetch into the second-level cache | Scattered lines 4-5 ns against 10 in a test alone; 3% here, and 16% with a 10% range of dates | Yes |
| Clip common words' scores and list their peaks apart (c230ace) | Bitmap words swept fell from 35,000 to 11,000, but probes rose by 28% and their hits by 70%: 584 against 576 µs. With fewer peaks, 531 against 536 | No |
| Prefetch the probes during the sweep | 526 against 522 µs | No |
| Prefetch several lists, or the ranks, with the first probe | Nothing | No |
| Test bitmaps with gathers | 523 against 519 µs | No |
| Unpack blocks with AVX-512 | 527 against 527 µs | No |
| Add up 16,384, 32,768 or 65,536 rows at a time | 560, 532, 530 µs | 32,768 |
| Keep buffers between searches; count postings in place of ranks; inline two loops | 539 to 508 µs, and 126 to 113 on 1 million | Yes |
| Halve or double any cost that the strategy assumes | Under 2%, but up to 8% for when to start from a filter | |
| Segments copied to huge pages | 3-8% | Up to the file system |

**The peaks were our best guess, and wrong.** A zone's bound comes from its one best posting, so sums of bounds are loose.
Scaling the dense lists' bounds by 0.7, as a trial with wrong answers, saved 18%. Real peaks gave such bounds, but the
sweeps that they spared had also been dropping candidates.

**What is left is flat, and nearly half of it is waiting.** On this virtual machine a load from a page that is not in
the translation cache takes 300-400 ns, or 30-60 ns each when many overlap. That is why a window costs a microsecond
and a segment 3-4, whatever their size.

### Two faults that the stand-in hid

On 200,000 passages of real opinions, queries of stop words alone took 1,518 µs against the first executor's 654. In a
long text such a word's tf is past 15, where the table of bounds ended, so nearly every row was a finalist. With a table
up to 63 they take 181 µs. Other queries there took 110 µs (2-8 words), 261 (9-24), 701 (50) and 2,478 (200), against 157,
420, 1,193 and 3,942. Without AVX-512 the table still ends at 15.

During a burst of keyword writes on real machines, searches cost 2.4 times as much. They were pinned seconds behind the
replica, so the smallest segments, which go first, held no visible row. No threshold formed, and all their rows were
scored. Now the store leaves such segments out, and after 200 offers in vain the search turns to the largest segment.

A bound rounded down on purpose passed every test, because a search spends most of its time under a threshold well
below the final one. The tests now also start from the final threshold, and catch it.

## Phrases and roots

A condition becomes a bitmap of the rows that have the right words, and the ordinary search runs under that filter.
Positions are read only for rows that reach the threshold. This needs a score that does not depend on positions, so
a phrase's words score as plain words. The worst case is a rare phrase of common words, which never raises the
threshold: the slowest of 1,000 phrases took 15-20 ms.

A root scores as one word. Scoring each expansion would need a cluster-wide list of expansions, and a cap on that
list would make answers partial or dependent on layout. A root's frequency, by contrast, adds up over partitions.
