# What a plain keyword search pays besides its sweep

## The problem

The aim was to halve the cost of searches of 2-20 plain words. **It was missed: they are 5-9% cheaper with huge pages, and 7-14% without.**

The sweep is the smaller part of such a search. These shares are from `perf`, with each sample put down to its source line.

| Share of the stage, %, roughly | A loop: 7 million rows, huge pages | A store under writes: 3 million, small pages |
| --- | --- | --- |
| Adding swept sketches | 29 | 17 |
| Entering zones, rare lists | 11 | 9 |
| Probes | 10 | 7 |
| Exact scores, mostly tfs read from stored lists | 8 | 15 |
| Looking words up | 5 | 8 |
| Offers and eligibility | 3 | 8 |
| Notes of what was read | None | 5 |

In the store, ten segments of under 16,384 rows took a fifth of the time, with under 2% of the rows. The first had no threshold, so the smallest three or four
made 270 finalists and 62 offers.

## Method

The store's benchmark searched 3 million real documents under 13,500 writes a second to each index (`--haste 3`), with all three stages, on a busy 32-core AMD EPYC
virtual machine (Zen 5). A throw-away switch gave each search the old or the new code at random, so both shared the process, the files and the minute. Times are thread CPU,
cut off at 4 ms for words and 20 for paragraphs. Ratios repeat to about 1% for words and 2% for paragraphs. At rest, both builds gave the same digests for 4,000 searches of every kind.

## Results

| New cost over old, each run | No filter | Filtered |
| --- | --- | --- |
| Words, small pages | 0.86, 0.87, 0.88 | 0.92, 0.92, 0.93 |
| Paragraphs, small pages | 0.92, 0.95, 0.93 | 0.90, 0.91, 0.91 |
| Words, huge pages, a new seed | 0.91, 0.92, 0.92 | 0.95, 0.94, 0.95 |
| Paragraphs, the same | 0.96 | 0.96 |
| 250,000 filings of 1,000 words, a new seed: words; paragraphs | 0.90; 0.93 | 0.96; 0.94 |

The machine was short of memory, so three of the four runs with huge pages also read some pages from disk. Words save 30-120 µs. Little of that grows with the partition, so the share should be about half as large on 10 million documents, which was not measured.

| Change, by itself | Words | Paragraphs | Kept |
| --- | --- | --- | --- |
| The tfs' prefetches made back to back | 2%, with huge pages | 5-8% | Yes |
| The same for slots and entries of dictionaries, and only a look-up's own lines | 0-2%, with huge pages | 1-2% | Yes |
| An opening guess from the words' frequencies | 1-3% | 1-2% | Yes |
| A batch's best finalists first | 0-3% | 0-2% | Yes |
| Back-to-back prefetches of bitmaps, and of the table's entries | None | None for the table | No |
| A filter's terms prefetched in all segments together ([patch](keyword-fixed-costs-filter-terms.patch)) | 1% of filtered ones | None | No |
| Heavy words' tfs read first, and the others' only for rows still in reach | 1% dearer | 1% | No |
| Batches of 56 finalists, not 24; masks from 1 strip in 14; no masks in small segments | None | | No |
| Guessing 1.7 deviations down, not 2.3 | Under 1% | | No |

**A prefetch is not free when it misses the TLB.** One prefetch instruction had 9% of the stage's samples. It followed a rank and two notes, in a loop over the tfs in doubt.
We take it that the instruction cannot retire until its page is found, so that only the walks within one reorder buffer overlap. There were no hardware counters to confirm that.
Collecting the addresses first removed most of its samples. Loops that were already tight gained nothing.

**We expected the opening guess to gain a tenth.** It removes most of the cold start's finalists, but a small segment's cost is mostly its look-ups and its first misses.

## The roofline, and what is left

A search of words touches some 1,500 scattered lines outside the sweep and the probes: 150 look-ups, 550 tfs and 160 offers, at about two each. At 15 ns a line in a batch that is 25 µs.
They took about 250 µs in the store, because they come in some hundred small batches, each of which waits for a page walk and for memory.

Reading tfs and judging eligibility only once, at the end, would halve those lines and make a few large batches. It was not built. The guess would then have to come from bounds of rows that may not be
eligible, and so lie about 30% further down the list. A search's cost grows as the fourth root of its depth, so by arithmetic that takes back most of the gain.
