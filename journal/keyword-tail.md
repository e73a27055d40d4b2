# The dearest searches, and a cursor's later pages

## The problem

The highest rate that counts is set by p99. Searches with connectors were the slowest, above all on Zen 3, and their p99 had been seen to double under writes.
In one run on 20 million documents, p99 also went from about 170 ms to over 1 s as cursors paged on at old views.

## Method

The partition benchmark searched 4 million real documents, with token vectors of 8 dimensions, under 6,000 writes a second to each index. It ran on a Zen 5 virtual machine
with 32 cores and a load of 170 to 700, built without link-time optimisation. Times are thread CPU.

A throw-away switch ran each search under every variant, at one view and in a random order. So most runs found their data in the caches.
It could also hide AVX-512 from the keyword crate. **"AVX2" below means that. Nothing was timed on a Zen 3.**

## What the dearest searches share

These are the dearest 125 of 25,130 searches of all kinds, each run once, with AVX-512 and twice the writes. Each took over 9.4 ms.

| | |
| --- | --- |
| Kinds | 90 with connectors, 25 paragraphs, 10 others |
| Candidates of those 90 | A median of 105,000, against 177 for all searches with connectors |
| Filters | 85 of the 90 had none |
| Their means | Statistics 0.1 ms, keyword stage 7.5, dense stage 5.0 |

**The cause is many candidates, and not the statistics of roots.** The keyword stage scores so many by columns, and the dense stage reads a life and a card for each.

We did not see p99 double under writes. For connectors, the keyword stage's p99 was 6.9 ms in one run at rest, and 7.3 to 7.9 in four under writes. For the whole search it was 9.6 against 11.1 to 12.8.
The searches were not the same ones.

## Without AVX-512

Columns had only an AVX-512 form and a loop over single postings, yet the choice to sweep assumed the former's cost. Searching a block for candidates had no AVX2 form either.
`nm -C` showed no AVX or SSE intrinsic left out of line.

The table gives the keyword stage of searches with connectors, for three seeds that nothing was tuned on, with about 1,600 searches each.

| Kernels | Mean, µs | p99, ms |
| --- | --- | --- |
| AVX2, before | 2,429, 2,635, 2,460 | 13.9, 35.2, 17.5 |
| With new columns alone | 2,158, 2,276, 2,210 | 9.8, 10.8, 9.5 |
| With the new search of a block alone | 2,215, 2,443, 2,256 | 11.7, 34.3, 14.7 |
| **With both** | 1,956, 2,085, 1,997 | 9.3, 10.6, 8.8 |
| AVX-512, which is unchanged | 1,753, 1,847, 1,787 | 7.3, 7.9, 7.6 |

An earlier run of 6,100 searches, whose writes were mostly repeats, gave a smaller gain in p99: from 10.6 to 7.6 ms. Phrases and citations are 4 to 6% cheaper, from the search of a block.
Scoring by columns from 1 candidate in 16, 32 or 64 rows gave means of 1,624, 1,631 and 1,659 µs. It is now 1 in 32, and was 1 in 4.

Among 60,000 filings with `--median-words 3000`, the stage's mean for connectors went from 2,490 to 2,385 µs, in one run. The whole search's p99 was 21 ms of CPU.
That is one small store, and not a cluster's latency.

**The roofline.** The AVX2 form is now 12% dearer than the AVX-512 one, and was 40%. In the profile of searches with over 40,000 candidates, the exact dense search takes 13%, mostly in its two
cache misses a candidate. Scoring takes 8%, packing columns 5% and adding to them 3%.

## Later pages

A later page repeats its search at the old view. The keyword stage costs the same there. The dense stage grows slowly, with no step that would show it losing the table of cells.

The statistics grew twentyfold. A common word has an entry in the tally's log for each later commit, and each step back was a cache miss that waited alone, under the tally's read lock.
Now all of a query's words take their steps in turn, with a prefetch. Each page got the old or the new code at random. Times are µs.

| Age of the view | Statistics before: mean | p99 | After: mean | p99 | Dense stage | Whole search: before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A first page | 25 | 413 | | | 680 | 1,968 | |
| 6 to 11 s | 241 | 1,432 | 91 | 1,469 | 800 | 2,273 | 2,187 |
| 13 to 18 s | 309 | 1,589 | 64 | 169 | 830 | 2,333 | 2,143 |
| 26 to 30 s | 537 | 3,601 | 107 | 276 | 900 | 2,651 | 2,230 |

A shorter run gave 744 and 155 µs for the last row's means. We take the p99 at 6 to 11 s to be a cursor's roots, which are counted from the postings once its view has left the stems' log.

**This does not explain a p99 of a second.** A last page cost only a third more than a first. A long reader of the lock can hold up the writer, and so all later readers, but we did not measure waits.
Nor did this store lack memory.

## A false alarm

The switch compared the variants' candidates, and twice found a difference. Neither came from the new code.

- At first it read the seals anew for each variant. With the seals fixed, 17,000 searches agreed. The same code differed 8 times when it was given newer seals.
- One of some 31,000 searches with conditions still differed, with a commit applied between its variants. The old code alone did the same for that text. Its keyword list stayed equal,
  but the partition's guess that matches are few flipped, and with it the dense list. A gateway checks that guess, and this benchmark has none.

## Not tried

- Paragraphs, which are a fifth of the dearest searches.
- Bounding cards as the candidates are listed, which would spare the dense stage a list of 16 bytes a candidate. By the profile that is 2 to 3%.
