# What a keyword sweep costs, and why it stays a sweep

## The problem

On 64 cores, plain words of real text cost a partition of 10 million about 3.3 ms under load, a pasted paragraph 16, and
the stand-in 1.3. [A quiet loop](keyword-sketches.md) had said 1.06, 7.9 and 0.73. The aims under load were 0.9, 5 and
0.45 ms, and five partitions of 2 million at 1.4 times the cost of one of 10.

**The three aims in milliseconds were missed.** The executor is 1.3 times quicker, and no other design that we counted
promised more.

## Method

All figures are from an 8-core AMD EPYC virtual machine (Zen 5, about 3 GHz). The same loop on it takes up to 1.6 times as
long from one minute to the next, so runs one after another once showed a gain of 1.7 that was really 1.15. Builds were
therefore compared at once: each ran `cargo bench -p tidemark-keyword -- searches --threads 8`, patched so that one thread of each was
pinned to every core and all started together. That repeats to about 1%, and only ratios within a row mean anything.
Real text has 10 million documents and the stand-in 7.5 million, in 14 segments at depth 70. The sums of scores were equal in every run.

"Before" is the earlier executor with its sketches in memory, on the same files.

| Mean µs, three fresh seeds | Before | After | p99, medians |
| --- | --- | --- | --- |
| Real words, with the workload's filters | 1,891, 1,986, 2,003 | 1,482, 1,511, 1,488 | 5,563 to 4,204 |
| Real paragraphs | 10,365, 11,660, 12,766 | 8,057, 8,926, 9,755 | 25,386 to 21,347 |
| Stand-in | 624, 670, 623 | 487, 520, 492 | 2,080 to 1,485 |

The store's benchmark ran each build in turn, on 10 million documents with eight searchers sending the whole workload under 15,000 writes a second to each
index. Both builds had every other change of the time. The disk was nearly full, so dead rows grew to 15% over the runs, against the later build of each pair. At rest both gave
the same digests.

| Keyword stage under load, mean µs | Before | After | Aim |
| --- | --- | --- | --- |
| Real words | 2,176, 2,463, 2,161 | 1,565, 1,640, 1,842 | 900 |
| Real paragraphs | 12,557, 13,651, 12,090 | 8,648, 9,203, 10,110 | 5,000 |
| Stand-in | 858, 854, 972 | 718, 773, 771 | 450 |

On 2 million documents at depth 23, real words cost 414, 477 and 392 µs, and paragraphs 2,102, 2,620 and 2,152. Five of those cost 1.2-1.3 times one partition of 10 million, which meets
that aim. These runs were not taken in turn with the large ones, and had fewer dead rows; against the quickest large run the ratio is 1.37. Much of it is owed to
[fewer segments](merging-by-demand.md). We did not measure the stand-in's ratio.

Other shapes, in the first way and in one run each:

| Mean µs | Before | After |
| --- | --- | --- |
| Real words: courts; years; both | 2,415; 2,687; 3,038 | 1,915; 1,983; 2,482 |
| Real words: 40 courts; one case | 2,909; 1,076 | 2,097; 561 |
| Real words: dates that pass 50%; 1%; 0.01% | 1,963; 2,102; 1,206 | 1,430; 1,649; 817 |
| 1,024 real words, on 2 million documents | 57,444 | 48,346 |
| Real words at depth 2,000 | 5,020 | 3,587 |
| Real words with AVX2 only; portable | 3,358; 11,519 | 3,054; 11,539 |
| 250,000 filings of 2,000 words: words; paragraphs | 361; 1,469 | 354; 1,530 |
| Stand-in: 9-24 words; 50; 200; 1,024 | 1,337; 3,393; 16,288; 111,801 | 926; 2,319; 11,727; 88,689 |
| Stand-in: seven common words; a root | 1,796; 3,356 | 1,289; 2,928 |

## Why a loaded shard costs more than the quiet loop

| Real words, earlier executor, in separate runs | µs |
| --- | --- |
| One thread, at the machine's quickest | 1,060 |
| Eight threads of the same loop | 1,620 |
| The store's benchmark: eight searchers under writes | 1,940 |

**Most of the gap is the core.** A virtual core behaves like one of a core's two threads: a loop that stays in the first-level cache
takes 1.7 ns a strip at some times and 2.6 at others, and the quiet loop's figure had been its best. We cannot see the host, so that is an
inference. The store adds a fifth: filters compiled for each segment, notes of what was read, and fresh segments. We did not account for
the rest of the way to a shard's 3.3 ms, which was measured on other machines.

**Memory is the smaller part.** One core streams a line in 2-3.5 ns, and eight together get 64 GB/s, or 8 ns a line each. A batch of random lines
costs 15 ns each, and a dependent miss 300. But two threads were no quicker than eight, and a search that is repeated at once is only 13% quicker (25% on the
stand-in). Sweeping once for several queued searches would therefore gain little, and was not built.

## The roofline

| | Strips swept | Their bytes, at 8 ns a line | The kernel alone, at 1.7-2.6 ns a strip | The whole search |
| --- | --- | --- | --- | --- |
| Words | 155,000 | 3 MB: 380 µs | 260-400 µs | 1,490 µs |
| Paragraph | 1.36 million | 30 MB: 3.8 ms | 2.3-3.5 ms | 8.9 ms |
| Stand-in | 30,000 | 0.5 MB: 60 µs | 50-80 µs | 500 µs |

The sweep itself is within 1.4 times of these limits. The rest is spread thin:

| Share of a search, %, roughly | Words | Paragraph | Stand-in |
| --- | --- | --- | --- |
| Adding swept sketches | 29 | 56 | 17 |
| Testing quads, keeping strips, entering zones | 14 | 5 | 15 |
| Probes | 10 | 2 | 11 |
| Rare lists | 8 | 9 | 17 |
| Finalists and offers | 10 | 13 | 12 |
| Filters | 12 | 2 | 5 |
| Look-ups, tables, allocation and the rest | 17 | 13 | 23 |

## What each change gained by itself

| Change | Words | Paragraphs | Stand-in |
| --- | --- | --- | --- |
| Four shuffles in place of four masked adds; heads beside their cells; a peak for each quad; rare postings merged by zone (17bf879) | 11% | 11% | 11% |
| Within that: guessing 2.3 deviations below the expected place, not 1.5 | 2% | 2% | 0 |
| A fifth fewer instructions for a quad; finalists found from their zone's start (fcafed7) | 7% | 7% | 7% |
| Prefetching into the first-level cache (d85d3d2) | 10% | 6% | 5% |
| Sweep or probe by a sketch's bytes; masks only where they pay | None | 4% | 1% |
| Prefetching a long query's finalists | None | 3% | None |
| Starting from a scarce filter's rows | 2%, and 45% for one case | | |

**Zen 5 ignores most `prefetcht1` hints.** After a few dozen of them and a wait of 3 µs, each line still took 170-200 ns, which is memory without the page walk.
After `prefetcht0` it took 3-8 ns. Only long runs of hints worked. Probes, look-ups and finalists
had all been waiting for memory. `prefetcht0` has a limit too: of a quick burst of two dozen or more lines in nearby pages, a fifth to a third are dropped.

**Two more traps.** Writing a mask register costs about two shuffles. And `vpexpandb` waits for its destination's last value even when it zeroes the rest.

## What was counted and not built

A throw-away program counted bytes, strips and probes on 1.25 million documents at 97% of the final threshold, with the best number of lists swept in each zone.
Its model charged 20 bytes a nanosecond and 30 ns for each strip left alive.

| Words, scaled to 10 million | MB swept | Strips left alive | Modelled µs |
| --- | --- | --- | --- |
| Cells, as they are | 3.1 | 1,465 | 197 |
| Plain bitmaps, with a class for 32 rows | 5.6 | 1,655 | 328 |
| A bit for 2 rows, with a class for 32 | 3.5 | 2,304 | 243 |
| A bit for 4 rows, with a class for 4; for 32 | 2.8; 2.2 | 3,270; 5,134 | 237; 266 |
| A bit for 8 rows, with a class for 32 | 1.4 | 12,425 | 441 |
| Bits for 1, 2, 4 or 8 rows, by the word's density | 3.8 | 2,549 | 269 |

- **Bitmaps and bit-sliced sums** save instructions, but cost more bytes or more probes. A bit for 4 rows is the nearest rival: by arithmetic it might gain words a sixth, as a
  second structure, and paragraphs nothing.
- **Splitting lists by impact** makes one more list to sweep, and a sparse one costs nearly what a dense one does. Peaks for 64 rows, in place of 256, would spare 9% of the strips.
- **Summing whole cells first,** and rows only where those reach the threshold, has to add a quarter of the strips again. It was modelled 7% cheaper for words, 27% for the stand-in's sweep, and 12% dearer for paragraphs.
- **Choosing the swept lists for each zone,** in place of once for the query, gains 1-2%.
- **A perfect threshold gains 10-13%,** measured. That caps what a scout or scoring the rarest words' rows first could give.

## What failed

| Change | Result |
| --- | --- |
| Sketches for words in 1 row in 512; in 128 | No change; 1-4% slower, for some 50 bytes fewer a document |
| Probing only the lines that hold a strip's cells | 1% slower |
| Sweeping single strips where a quad has few that are wanted | No change |
| Zones of at least 4,096 rows; offering a batch's best rows first | No change, though the second offers a fifth fewer |
| Prefetching 512, 2,048 or 4,096 bytes ahead, not 1,024 | No change, or up to 6% slower |

**We expected the new kernel to halve the sweep.** Alone it takes 1.3-1.6 ns a strip against 2.5-2.9. In the loop, on a shared core, both seem bound by their number of
instructions, which is nearly the same. **We then blamed the probes' stalls on a line that we had not prefetched,** and reading fewer lines changed nothing. Only then did we
test whether the prefetches fetched anything.

**Queries of 1,024 real words first got 1.3-1.5 times dearer,** since every finalist was looked up in every rare list. A list now passes over the finalists before its next posting.

**Left as it was.** Rows that another index has yet to receive are scored by every search. A query of 1,024 real words makes over 100,000 finalists, since each word's bound is
rounded up; adding lists in groups on a finer scale should end that, and might gain paragraphs a tenth.
