# Pasted paragraphs: 8% cheaper, where we wanted half

## The problem

Paragraphs of 40-120 words are 5% of searches and a fifth of the keyword stage. The aim was half their cost, with the same answers and no more bytes a document.

**The aim was missed.** They are 1.07-1.09 times cheaper, and short queries cost what they did. We found no exact way to sweep far fewer lists.

## Method

All figures are thread CPU on a 32-core AMD EPYC virtual machine (Zen 5) that other jobs kept heavily overloaded. The loop is `cargo bench -p tidemark-keyword -- searches`,
on 7 million documents of real text in 14 segments. We patched it to hold the old executor and the new in one process, and to take turns query by query.
Every query's sum of scores was equal in both. **Nothing was timed in a store or under writes.**

Two executors taking turns repeat to about 1%. Trials of many variants at once flatter them by about 2%, probably since they share their code and so its caches.

| Mean µs, three seeds not tuned on | Before | After | Gain |
| --- | --- | --- | --- |
| Paragraphs, with the workload's filters | 3,312, 3,278, 4,348 | 3,064, 3,017, 4,057 | 1.07-1.09 |
| No filter | 4,328, 3,907, 4,301 | 3,913, 3,511, 3,838 | 1.11-1.12 |
| Courts | 3,246, 2,708, 2,816 | 2,984, 2,497, 2,608 | 1.08-1.09 |
| Years | 2,568, 2,877, 2,893 | 2,395, 2,710, 2,683 | 1.06-1.08 |
| Both | 2,257, 2,127, 1,427 | 2,176, 2,090, 1,366 | 1.02-1.05 |
| One case | 1,341, 1,699, 1,272 | 1,339, 1,688, 1,264 | 1.00-1.01 |
| 200 words | 11,048, 13,506, 12,008 | 9,765, 12,229, 10,820 | 1.10-1.13 |
| 980 words, five queries a seed | 138,059, 73,280, 103,724 | 135,991, 75,916, 102,516 | 0.97-1.02 |
| 2-20 words | 531, 657, 676 | 532, 661, 678 | 0.99-1.00 |

In one run each, paragraphs gained 1.08 with AVX2 only and 1.18 with portable kernels.

## The roofline

An unfiltered paragraph had 46 sketches, of which 38 were swept: 263,000 quads of single sketches, in 27 MB. It also had 130,000 rare postings, 1,750 finalists and 3,800 tfs from stored lists.

| Share of a paragraph before, with the workload's filters | % |
| --- | --- |
| Adding swept sketches | 48 |
| Finalists | 16 |
| Scattering rare postings and entering zones | 10 |
| Decoding rare lists | 5 |
| Looking words up | 5 |
| Tables and needs | 4 |
| Probes | 2 |

**A quad takes 15.5 cycles, or 4.5 ns, and not the 12 that we had reckoned.** Timed alone, a byte shuffle takes half a cycle, `vpexpandb` one, and loading a mask half.
Those add up to 14, so they seem to share two pipes. At times the same loop took 9.5 ns, which we put down to the core's other thread.

The sweep now adds 228,000 quads, so its floor is 1.0 ms of a search of about 3.8. Their 300,000 lines stream in 0.7 ms. Even a sweep at its floor would gain the search only about a fifth more.

**Why so many must be swept.** The best of any 256 rows gets about two thirds of the threshold by chance, and a common word's peak is about a twenty-fifth of it. So only a dozen sketches can be left to their bounds.

## What each change gained by itself

| Change | Paragraphs | 2-20 words | Kept |
| --- | --- | --- | --- |
| Costing a probe apart from keeping its strip. Five sketches fewer are swept, which had 30% of the bytes | 6-7% | None | Yes |
| Prefetching the next zone sketch by sketch, from 12 swept sketches on and with no filter that rules out quads | 5-7% of those | Seldom used | Yes |
| Writing a zone's starts in place; counting the cells before a strip with one product | Under 1% | Under 1% | Yes |
| The same prefetches at an even pace, and along a filter's runs too ([patch](keyword-paragraphs-legs-and-rows.patch)) | Years 8% cheaper, courts 9% dearer; no filter, from 3% dearer to 5% cheaper | None | No |
| Prefetching 64 or 128 quads ahead, not 16 | 7% or 20% dearer | | No |
| Those prefetches into the second-level cache | Loses their gain | | No |
| Adding 5-14 sketches at a time to a whole zone, so that their lines fit the first-level cache ([patch](keyword-paragraphs-passes.patch)) | From 3% dearer to 5% cheaper than the prefetches alone, in one run | | No |
| Probing single rows, unrounded and by their own lengths (first patch) | 7% fewer finalists, and 5% dearer | 3% dearer | No |
| Dropping several swept sketches after one window | 3-5% dearer | None | No |
| Sweeping fewer sketches for a segment's short rows than for its long ones | 1% | | No |
| Windows of 8 or 16 zones | None | None | No |
| Reading no more peaks once every need is 0 | 1% | 1% dearer | No |
| A table in one cache line, not three | None | 1% dearer | No |
| Finding a finalist's rare lists by tags on its zone's entries ([patch](keyword-paragraphs-tags.patch)) | That step went from 130 to 50 µs, but the search was no quicker | 1% dearer | No |
| Reading each finalist's cells one by one, not by strips | That step 1.4-1.8 times dearer | None | No |
| Dropping rare postings that a filter rules out; prefetching each rare list just before it is decoded | None | None | No |

The patches are trials, with their switches and counters. The one for tags lacks its call from `Finalists::add`.

## Wrong guesses

**We took the sweep to be bound by memory,** since a zone swept again took half the time. But 38% fewer lines gained only 8%, because the probes that replace them cost about 15 ns each.

**We blamed rounding for the finalists.** Half of a paragraph's are in fact rows with over 1.2 times the damping of their zone's shortest, and three in ten come from segments that hold 1.5% of the rows.

**Two changes were landed and taken back.** They were the peaks and the table, which had looked harmless among many variants. Taking turns with the old executor alone showed their cost to short queries.

## Reasoned about, and not built

| Idea | Estimate |
| --- | --- |
| One sum for each cell, for the sparse sketches only | Tens of times more strips alive, since those words are the heaviest |
| Adding the lightest sketches on a finer scale | Little for paragraphs. Perhaps a quarter of a query of 1,000 words, which makes 100,000 finalists |
| A least length for each quad, and narrower bands among the longest rows | Up to half the finalists, or 5% |
