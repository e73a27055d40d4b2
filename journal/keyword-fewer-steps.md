# Plain words: 6-10% cheaper, where we wanted a quarter

**Problem.** The keyword stage is over half of a search and three times [its limit](where-the-time-goes.md). Plain words and pasted paragraphs are 60% of the searches.

**Decision.** The format and the algorithm stay. The loops take fewer steps, and every answer has the same bits. **The aim was missed,** and [0.5.0 is still quicker](#beside-050) for a few words.

## Method

All times are thread CPU on a busy Zen 5, as new time over old. Both took turns in one process, a few dozen searches at a time, with thin link-time optimization.

| Name | What ran |
| --- | --- |
| The loop | The keyword crate alone, at rest: 8 million real documents in 15 segments, 15% of them hidden, at depth 70 |
| The store | The `partition` benchmark under writes: 4 million real documents in 8-17 segments, with 7-17% dead rows, and three searchers |

The loop repeats to about 1%. A variant that follows another of the same code gains up to 2% more, since the caches are warm for it.
In the store, the old sweep already had the new unpacking, which understates the gain by about 1%. **Nothing ran at 10 million, or on a processor that lacks AVX-512.**

## Results

| In the store, new seeds | Words | Paragraphs |
| --- | --- | --- |
| Fewer steps (461f98c3) | 0.94, 0.94, 0.95 | 0.91, 0.92, 0.92 |
| Fewer waits (c081d0c3) | 1.00, 1.00, 0.99 | 1.01, 1.01, 1.01 |
| The same, in a second build | 0.99, 0.97, 0.98 | 1.00, 0.98, 0.99 |
| Both, with the scoring of crowds that came between them | 0.94, 0.94, 0.94 | 0.94, 0.94, 0.94 |
| The same, in the second build | 0.92, 0.90, 0.92 | 0.91, 0.90, 0.92 |

All variants gave the same candidates for each of 135,000 searches.

| In the loop, one run each | Both changes |
| --- | --- |
| Words; two to four words; one word | 0.90; 0.92; 1.00 |
| Paragraphs; words in 40 courts | 0.88; 0.92 |
| Texts of 400 words: words; paragraphs | 0.92; 0.95 |
| The stand-in: its mix; 9-24 words; 200 words | 0.88; 0.87; 0.88 |
| The first change with the AVX2 kernels: words; paragraphs | 0.98; 0.99 |
| The first change with the portable ones | 0.94; 0.97 |

## What each step gave in the loop

| Step | Words | Paragraphs |
| --- | --- | --- |
| Unpacking a block as four hands, and then putting those in order | Under 1% | 2% |
| Copying a whole block with no branch on its rows; loading eight offsets before adding any | 4% | 4% |
| A whole quad's sums in registers; masks of reaching rows, found eight registers at a time | 2% | Under 1% |
| Storing a quad's sums only if a row reaches its need, where few do | 1-2% | Nothing |
| Finding the cells of probes and finalists in vectors; a piece's slots by one instruction | 1% | 3-4% |
| Windows of 64 pieces; whole batches of finalists; pausing the look for quads that need no sweep | 2% | 1% |

Reading finalists' cells row by row first made queries of 1,024 words 1.23 times dearer. Rows that crowd into few quads are still read by quad.

The kernels' test goes through lists in pieces of every shape, with each set of instructions. We saw it fail with a wrong rank planted in the cursor.

## What failed

| Trial | Words | Paragraphs | Price |
| --- | --- | --- | --- |
| Bitmaps and sketches from 1 row in 144, not 48 | 0.95, and 1.01 for two to four | 0.93 | The index grows by 41% |
| Full cells everywhere | 1.06, and 0.98 for two to four | 1.05 | It grows by 8% |
| Full cells from 1 row in 20, not 8 | 1.06 | 0.98 | It grows by 2% |
| Full cells from 1 row in 4 | 1.13 | 1.13 | |
| Bounding a coarse cell by its quad's peak, not its piece's ([patch](keyword-quad-peaks.patch), with its counters) | 1.01, with a tenth fewer finalists | 0.99 | |
| Asking for the next piece's lines in four bursts between the steps, in place of the sweep's own prefetches | 1.09 with no filter | 1.19 | |
| Searching the smallest segments last | 0.99-1.06 | 1.00-1.03 | |
| Guessing at 1.5 deviations, not 2.3 | 1.02 | 1.00 | |
| Settling the heavier half of the doubts first | 1.01-1.02 | 0.98-0.99 | |
| Rolling prefetches for doubts, or real loads | 1.02-1.03 | 0.98-1.03 | |
| Other costs in the choice of depth, and other limits for masks and for few lists | 0.97-1.01 | 0.97-1.02 | |

**Sketches for rarer words do not help short searches.** We had blamed the loss against 0.5.0 on their absence. Each of the first four trials changes one constant, `DENSE_ONE_IN` or `FULL_ONE_IN`.

**A better first threshold is worth 1-4%.** Starting from the final threshold gives 0.89. But 95% of it gives only 0.96, 90% gives 0.97, and 80% gives 0.99. The guess is typically at 92% once a twentieth of the rows are searched.

**Dead rows were counted, and nothing was built.** A sweep can't skip single rows. Testing 480 finalists for life would read as many lines as it spares in the 110 doubts of those that are dead.

**We expected half the instructions to take half the time.** Halving those of the unpacking gave words nothing that we could measure. Most loops here wait for their own chains of 30 to 100 cycles, on a core that another thread shares.

## What stands in the way

A search of words takes about 600 µs in the loop, and no part has a fifth.

| Part | Work | Share, % | Its limit on this processor |
| --- | --- | --- | --- |
| The sweep | 12,000 quads of sketches, in 31,000 lines | 19 | Run again on cached lines, the loop took about 70% of its time. A store of 64 bytes takes a cycle, and a quad has 16 or 32 |
| Sparse lists | 114,000 postings | 21 | Adding one takes 0.3 ns in a loop by itself, which is 6% |
| Entering pieces | 440 | 11 | Pieces of half the size cost 9% more |
| Rows that are alive | 3,000, with 4,600 probes | 11 | A scattered line takes 5-8 ns, which is 5% |
| Finalists and offers | 480, with 730 doubts of three lines each | 14 | |
| Look-ups, filters and the rest | 140 lists | 24 | |

A search that is repeated at once is only 15% quicker, and a paragraph 8%. So hiding every wait for memory would not give a quarter either. That takes fewer rows to sweep, which means fewer dead ones or an order that puts a query's words together.

## Beside 0.5.0

Each version's own `keyword` benchmark ran at once on one core, with 3 million documents and three seeds.

| Search | Now, over 0.5.0 | [Earlier](keyword-coarse-cells.md) |
| --- | --- | --- |
| The workload's words | 1.07, 1.10, 1.11 | 1.13-1.14 |
| Two to four words | 1.28, 1.13, 1.20 | 1.22-1.26 |
| Paragraphs | 0.94, 0.90, 1.12 | |
