# What the gaps cost writes and searches

## Problem

After level 8's fixes, applying a write cost a real shard 1.21 times what it did in 0.6.0, and a search perhaps 1.06 times.
A profile of a release shard under the benchmark's traffic showed both to be the gaps.

- Each edit opens and closes up to six gaps, one for each pair of indexes. Dating them decoded a document's arrivals about a dozen times, and searched its versions from the middle.
- Finding the oldest gaps took 7% of the search threads' time on a crowded machine. Three quarters of that was waiting: the searches of a wave begin together, and all but one spun, slept and were parked.

## Writes

[One thread](lock-step.patch) applied 600 commits of 1,200 writes to each index of a million real documents, and the last 400 were timed. The patch is for 32df91d0.
Four builds ran side by side on a busy Zen 5, three times, with a seed that nothing was tuned on.

| µs to seal and apply a write in all three indexes | Runs |
| --- | --- |
| 0.6.0 | 13.7, 11.7, 13.9 |
| With level 8's fixes | 20.5, 19.2, 16.6 |
| Arrivals and versions are read from the end | 17.9, 17.3, 15.7 |
| **And edits' gaps are dropped under a watermark** | **12.6, 13.1, 14.3** |

The last row is 0.92, 1.12 and 1.03 of the first. Merges, which did not change, were 0.95, 1.12 and 1.01 in the same runs, so the two are equal within the noise.

Three real clusters also ran side by side, with a load of 200 to 900 on the machine, and all fell behind. Applying took 3.5, 4.6 and 3.6 µs an op in the quietest run: 0.6.0, the fixes, and these changes.
In the busiest it took 5.0, 7.7 and 6.2. A third run gave no figures for these changes. A quiet machine has yet to confirm the table.

| Option | Verdict |
| --- | --- |
| Make each step cheaper | Done, and it removes under half. The rest is cache misses in other indexes' versions, and the logs themselves |
| Find the gaps again in the applier, when a watermark is retired | Not built. It would stall that index's writes, and a hold from before the watermarks would need another way |
| **Drop them under a watermark, and let the next read that asks find them** | Chosen. Only a read of a commit with no watermark asks |

**The price,** until the applier took over that work: see [the bug](bugs/retired-watermark-stalls-searches.md). When an index loses its last watermark, searches that count its edits wait for one pass over the table. That took 0.42 s for a million documents after 72 s of 15,000 writes/s.
It took 2.2 s while the pass found the gaps of every retained commit, and not only of those from the read's on. It was not timed at ten million. A search that runs out of time leaves its progress to the next.

**An index with no watermark keeps its gaps,** so writers that send none still pay the third row.

## Searches

| Change | Gain by itself |
| --- | --- |
| A search asks for the gaps last, and reads a finished answer with no lock | Waiting fell from 5.2% of the search threads' samples to 1.8%. Each is one profile on a crowded machine |
| A lead is dismissed by its entry's line | With the keyword index five commits behind, a view's gaps take 102, 80 and 86 µs, from 233, 206 and 211. Answers were equal |
| Threads that gave up their memory in a rush are woken last | Not timed. Before, every job for 20 s after a rush gave up its pages and took them back, which was 1.8% of those samples |
| A job whose core was taken reads its CPU time only when its turn can be over | Not timed. It was 0.9% of them |

The surplus leads are old. A new document's gap is closed by a third index's earlier put, so a view that lacks that put meets the gap although the document has arrived.

## What was left alone

Shares are of the search threads' time at a million documents. The stages grow with the store and these don't, so they are smaller at full size.

| Part | Share | Why it stays |
| --- | --- | --- |
| The token stage | 3.3% | Half is finding rows and half is reading them, and both already overlap their cache misses |
| `getrusage` | 1.5% | A search's second round calls it once. The kernel walks all threads for it, and we know of no cheaper count of a process's page-ins |
| Allocation, apart from the rush above | 5% | It is spread over dozens of callers. Only the keyword plan has over 0.3% |
| Rare roots' statistics | 1% | Each is counted from its postings |

The guard's notes under heavy deletes were not looked at. Merges and the counting of words were profiled, and have no single large part.

Both changes to writes, and the order of waking threads, have a test that counts their work and was seen to fail without them. The other changes to searches have none.
The gaps' property tests now drop and find the edits' gaps at random moments.
