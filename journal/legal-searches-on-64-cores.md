# What the stages' gains came to on 64 cores

## The problem

A real legal search cost 47 ms on 2dc3b9e, and had to cost about 5. Seven lines of work ran side by side, each timed on one machine
against its own start: [plain words](keyword-sketches.md), [conditions](conditions-once.md), [dense](dense-roofline.md),
[batches](batches.md), [the queue](one-queue.md), [writes](cost-of-a-write.md) and [opening](opening.md). This entry records the whole, at
20 million documents under full writes. [performance.md](../docs/performance.md) has the last build's figures.

## The runs

The first three rows shared one set of machines, and the last had the set on which 2dc3b9e ran. Each is one run.

| Build | CPU ms a search | It answers at most | What it showed |
| --- | --- | --- | --- |
| 5571968, just after a load | 44 | 350-1,000/s | 17 ms a search was on no meter |
| 5571968, three minutes later | 28 | 1,100/s when offered 4,000-6,000, and 1,500 when offered 3,000 | Two thirds of the searches were refused after a first turn. Those that were answered took over a second |
| f547962 | 16.6 | 2,000/s, and 1,700 at three times that | Parked work counts in the reported wait, and sketches no longer verify a whole job's reads again |
| d65d08c | 15.6 | 2,250/s, also at 6,000 offered | Keyword 7.3, dense 5.0, gateway 1.2, statistics 0.9 |

## Wrong guesses

- **That a loop on a settled store predicts the cluster.** Dense took 0.9-1.1 ms a partition in its loop, and 2.5 in the cluster. Plain words took
  1.3-1.6 in theirs, and 2.4 on the idle cluster. The notes had warned of 1.5-2 times, and the first full run still came only after 40 minutes of tuning.
  Its two worst findings, the collapse under overload and the repeated verifying, showed in no loop.
- **That what helps real text would not hurt the stand-in.** In loops the stand-in was level for keyword and a tenth dearer for dense. Under writes
  it was 27% and 52% dearer on one machine, and about 28% and 20% on 64 cores. We first ran it there with the final build, too late to act.
  For dense, the stopping rule scans 175 cells where the table scanned about 100. For keyword, a sweep of sketches reads every strip of the swept
  lists, where the old executor skipped by a rare word; that this is the cause is a guess. **On the same machines 2dc3b9e held 5,000 a second for 30 s, and this build 4,000 for 20 s and 3,000 for three minutes.**
- **That derived structures in memory are free.** Sketches, column indexes, links and each search thread's share of the allocator took memory that can't
  be paged out from 300 to 650 bytes a document.

## What is left

The budget of 6 ms leaves about 2.5 for the keyword stage. Plain words and paragraphs alone take 3.9 of the mix on an idle cluster, and their
design's roofline is half of that. Rows ordered so that a query's words lie together are the untried step. Then, in order:

1. Give searches with a rare word the old way of skipping back, and let the audit choose a looser stop on clustered data.
2. Store sketches in the files, which returns 165 bytes a document and the time to make them after each merge.
3. The move of dense rows after a load, which sheds most of the stand-in's searches for two minutes.
4. Spells of 10-20 s in which p99 passes a second at 60% of capacity. They look like merges or training, and were not traced.
5. Recall that dips for single searches: 0.88-0.97 for phrases under a mass seal, and 0.92 over eight searches for fresh filings. Neither was traced.
