# Coarse cells, and a sweep by rows

**Problem.** The keyword stage took 3.5 ms on Zen 5 and 7.2 on Zen 3, for two partitions of ten million. Without AVX-512 it had never been
tuned. Sketches were also a tenth of the keyword index: 122 bytes a document.

**Decision.** A sketch's cell is half a byte where few rows have the word, and a byte elsewhere. Only words with a bitmap have one. The sweep
keeps single rows alive, so later sketches cost a probe for each row. [The keyword index](../docs/internals/keyword-index.md) describes it.
Every result has the same bits as before.

## Results

Six million documents in 21 segments, one thread's CPU time, the old and the new code taking turns in one process. The Zen 3 was heavily loaded.
Each figure is the old time over the new. On Zen 4 the new code also ran timers of its own, which cost it a few percent.

| Search | Zen 3, AVX2 | Zen 4, AVX-512 |
| --- | --- | --- |
| Words, with the workload's filters | 1.24-1.31 (1,432 to 1,107 µs) | 0.93-1.0 |
| Pasted paragraphs | 1.46-1.56 (7.6 to 5.2 ms; p99 18 to 12) | 1.04-1.10 |
| No filter; a court; years; both | 1.38; 1.17; 1.22; 1.05-1.10 | A court: 1.0 |
| One word | 0.8 (144 to 184 µs) | 0.75 (178 to 235 µs) |
| Two to four words | 1.05-1.15 | 0.8 (361 to 467 µs) |
| Connectors and citations | 1.0 | |
| Texts of 1,000 words: words; paragraphs | 1.04; 1.13 | |
| Words that 50,000 near copies among a million all have | 0.8 | |

| Elsewhere | Before | After |
| --- | --- | --- |
| The stage in a store of two million under writes, Zen 3, three runs | 931, 985, 995 µs | 800, 871, 858 |
| The stage on a cluster with AVX-512 | 4.5 ms | 4.4 |
| Sketches, bytes a document | 122 | 62 |
| Writing them, µs a row | 0.30 | 0.16 |

**So with AVX-512 this saves space and no time**, and the shortest searches lose a tenth of a millisecond. With AVX2 a Zen 4 is now within 6% of that.

## The race that came first

The [prototype of runs and planes](keyword-tiers.patch) was to be built if it gave 1.4 on Zen 3. On 6.5 million documents and three seeds, the mix gave 1.32,
1.31 and 1.31: words 1.43, paragraphs 1.34-1.40, connectors 1.15-1.19. It was not built.

## What each step gave

| Step | Gain |
| --- | --- |
| Coarse cells for all but the commonest words | Words 1.18, paragraphs 1.06. Among long texts most cells had several rows, so paragraphs had 2,797 finalists |
| Full cells among long texts | 1.32 and 1.45, with 1,331 finalists |
| Counting the rows that only rounding keeps alive, when choosing how many sketches to sweep | Paragraphs 12% |
| Narrower bands of length among long texts | 1,200 finalists became 980 |
| Asking for swept lines while the sparse lists are added | Paragraphs 7%, and 15% at p99. Words nothing |
| Asking for a few probes ahead | 2-5% |
| Listing live rows without a branch | 4% |
| Pieces with gaps, for filters by court | 3-5%. The pieces halved, and I had expected 30% |
| Passing over a piece that a short query's lists can't lift | One word: 18% |

## What went wrong

- **One point at which a sketch turned from coarse to full.** Near copies lie together, anywhere in a segment, and have the same words in every row. Their cells were coarse
  and each bounded four rows, so all became finalists: 4.8 times dearer for words, 5.8 for paragraphs. No corpus of mine had shown it. A bit for each *step* of a segment, a cap on
  the rounding term, and reading finalists' cells in vectors brought that to 1.24 and 1.1-1.2.
- **Tuning on one processor.** The first version gained 1.32 with AVX2 and lost 6% with AVX-512, where the old loop already waited for memory.
- **No gain:** real loads in place of prefetches, a list of the next piece's addresses, a longer fixed copy in the cursor, other limits for crowded conditions, and their prefetch distances.
- **Sweeping segments from 32,000 rows on** gave 4% for courts alone, and was dropped.
- **[Reading a filter's columns ahead](keyword-filter-lookahead.patch)** gave 3% for dates and nothing for courts. A filter's set-up is about 1% of a search, and the statistics were 0.08% of a shard's profile.

## What stands in the way

| Limit | Measured |
| --- | --- |
| Memory | The sweep reads 23,000 lines for words and 170,000 for a paragraph, from many streams. On Zen 4 each takes 12-14 ns. On Zen 3 a line of a single stream takes 3-4 ns, and a random one 8 |
| Sparse lists | Adding a posting takes 0.6-0.7 ns, and unpacking it twice that. Words have 91,000 postings and paragraphs 640,000 |
| The threshold | Knowing the final one from the start gives only 1.12 |
| Conditions | Their profile is flat: narrowing 32%, scores 23%, positions 17%, opening lists 14%. Narrowing takes 970 µs against a roofline of 510. Citations' p99 is as it was |

## Short searches on Zen 5: the constants gave nothing

Three million real documents, one thread, the `keyword` benchmark with three seeds. 0.5.0 and this code took turns as two processes, both without link-time optimization, at a load average of about 100.

| Search | 0.5.0, mean µs | Now | Ratio | Ratio at p99 |
| --- | --- | --- | --- | --- |
| The workload's words | 453, 421, 419 | 504, 502, 489 | 1.11-1.19 | 1.08-1.19 |
| One word | 318, 296, 290 | 396, 392, 387 | 1.25-1.33 | 1.25-1.40 |
| Two to four words | 195, 149, 152 | 273, 267, 279 | 1.40-1.84 | 1.09-1.35 |
| Citations | 282, 253, 239 | 294, 271, 289 | 1.04-1.21 | 1.31-1.53 |

Two earlier pairs gave 1.27 and 1.34 for two to four words. **So no kind here is surely within a tenth of 0.5.0.**

**Wrong guess: that the sweep of a short search waits for memory.** A search of two to four words sweeps only 2,030 quads of sketches, and that loop is 12% of its samples. No line has 3%, but for the benchmark's own collector and the adding of postings.

| In one search | Pieces | Sparse postings | Rows alive | Finalists | Tfs read from lists | Finalists' share of samples | Sweep loop's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The workload's words | 217 | 46,000 | 1,495 | 688 | 659 | 13% | 14% |
| Two to four words | 259 | 20,000 | 2,595 | 1,289 | 569 | 23% | 12% |
| One word | 259 | 6,700 | 11,970 | 11,970 | 4,118 | 49% | 4% |

Each offers about 135 rows. A lone common word pays for finalists, probably because a coarse cell tells no tf above 2 from its quad's peak. For the others, a fifth is the sweep's own work for each piece. We did not count 0.5.0's finalists, nor profile citations.

[A patch](keyword-sweep-constants.patch) lets the sweep's constants take turns in one process. Of 22 settings, among them the distances of prefetches, the costs that choose the depth and the limits of each path for few lists, none moved either mix by over 3.2% in that run.
Nine of the best together gave 0.96 for words, 0.97 for two to four and 0.99 for one. The same settings twice differed by up to 2%, and by 7% for citations, so nothing was kept.

## Short searches again: one word is mended, and the others are not

**The added work comes from the format.** In 0.5.0 a word had a sketch from one row in 256 on, and now from one in 48. Those in between are unpacked and scattered in every search, where they could be probed.
On the stand-in, unpacking went from 2 to 9 µs, and scattering in all is about a quarter of a search. Coarse cells also tell no tf above 2, so a lone word had 12,000 finalists.

Two changes were kept:

1. **A lone list is searched by its stored tfs**, with no sweep. A block is unpacked, or a row is picked from a bitmap, only if a tf is enough.
2. **Where no sketch is swept, the last sparse list is compared and not added.** It is the longest, and needs no second pass and no clearing.

Three million documents, one thread's CPU time, three seeds, a load average of 120-160, and no link-time optimization. The stand-in keeps the best 12, as one partition of many does.
Each change by itself, taking turns with the old code in one process, as new time over old:

| Search | The first | The second | The old code again |
| --- | --- | --- | --- |
| One word | 0.39, 0.39, 0.41 | 0.98, 0.99, 0.98 | 0.98-1.00 |
| Two to four words | 0.99, 1.00, 0.99 | 0.96, 0.98, 0.97 | 0.99-1.00 |
| The workload's words | 1.01, 1.01, 1.00 | 1.00, 1.00, 1.00 | 1.00-1.01 |
| Paragraphs | 1.01, 0.99, 0.98 | 0.98, 1.00, 0.99 | 0.98-1.04 |
| The stand-in | 1.00, 1.00, 1.00 | 0.98, 0.99, 0.98 | 0.99-1.01 |

With AVX2, one run of both gave 0.41 for one word, 0.98 for two to four and 1.01 for words. Then three programs ran at once, pinned to one core. Times are mean µs.

| Search | 0.5.0 | Before | After | After, over 0.5.0 |
| --- | --- | --- | --- | --- |
| One word | 300, 251, 250 | 369, 297, 298 | 135, 119, 101 | 0.40-0.47, and 0.22-0.29 at p99 |
| Two to four words | 195, 161, 189 | 246, 198, 246 | 245, 196, 233 | 1.22-1.26 |
| The workload's words | 415, 401, 410 | 477, 461, 468 | 473, 455, 469 | 1.13-1.14 |
| The stand-in | 158, 148, 138 | 200, 182, 171 | 196, 178, 168 | 1.20-1.24 |

**So three of the four kinds still cost over a tenth more than in 0.5.0.** Unpinned, the same programs gave 0.96 to 1.45 for after over before on two to four words. On a crowded machine, only programs that share a core can be compared.

[A patch](keyword-short-searches.patch) has what gained nothing, each behind a switch:

| Attempt | New time over old |
| --- | --- |
| Asking for finalists' bitmaps earlier, at any of three places | 0.99-1.01 |
| Clearing few sums by their postings, and not in the sweep's loop | 0.98-1.01 |
| Ranking a row in its block by eight comparisons; a piece's slots by masks | 0.98-1.01 |
| Passing over a list that has no posting in the piece | 1.00-1.01 |
| No early asking for the first probes | 1.00-1.03 |
| The first change under the workload's filters | 1.00 if one row in 16 must pass, 1.25 at one in 64, and 2.4 at one in 1,000 |

**Wrong guess: that a piece could often be passed over by its blocks' tfs, before unpacking.** We counted first, and did not build it:

| In one search | Sparse postings | Which that would spare | Which matter only in the rows of a rarer list |
| --- | --- | --- | --- |
| The stand-in | 26,000 | 2% | 42% |
| Two to four words | 21,000 | 7% | 28% |
| The workload's words | 45,000 | 0.4% | 8% |

The last column is what a sketch would let a search probe. On the stand-in a list has only 29 postings in a piece, so much of the cost is for each list and piece.
Sketches for rarer words were [tried later](keyword-fewer-steps.md#what-failed), and gave two to four words nothing.
