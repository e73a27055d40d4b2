# Searches right after a bulk load

**Problem.** A shard that got searches the moment that a bulk load ended answered a fraction of them, at 50 ms of dense CPU each,
and had not recovered three minutes later.

**Method.** `benchmarks/fresh-load.sh` with one shard on four cores of an Intel Xeon, short stand-in texts and 3,000 writes a second.
Builds used the `sim` profile. Two million documents show the fault; 300,000 were tried only at low rates. Other work held the machine's
load average between 55 and 600, so the shard had two or three cores, and **times can differ twofold between runs**. The order of
the directives is the firmer evidence. [On a quiet machine](#on-a-quiet-machine) the first changes left the collapse as it was, and [a bound](#a-bound) ended it at the sizes that we measured.

## Causes

We expected one cause, a starved trainer, and found five.

1. **A tiny codebook came two seconds into every load.** The trainer's first step had no earlier size to compare with, so it saw no load.
   Such a codebook makes a stray of nearly every later row.
2. **Each directive waited behind the load's writes**, for 10 to 25 s, and the next was sent only after that.
3. **Added cells hid that the codebook was outgrown.** The settler gave it 3,400 more in one run, so its successor was not urgent,
   and was trained on one thread.
4. **Training ranked below searches.** The largest codebook came 30 to 60 s after the load, and once not within 90 s.
5. **A codebook that was never audited handed on a tolerance of 0**, so its successor's cells saved nothing. A recall of exactly 1.000 gave this away.

Recall suffered too. An audit while nearly all rows were strays found every tolerance good enough, and chose 0.09. The strays then
settled, and single windows of 10 s had 0.905, 0.913 and 0.944 in three runs. The first two rest on one or two answers each.

## What changed

- The trainer knows the size at its start, and takes a growing index that is 500 ms behind for a load. It gives up a smaller training once the largest is due.
- During a load, further steps go out while the first still waits.
- Only trained cells count against being outgrown, and the settler leaves an outgrown codebook alone.
- Urgent training and moves use three quarters of the cores, and [outrank searches](upkeep-by-backlog.md).
- An urgent codebook starts with half of the tolerance that a trial on its sample finds.
- A mass of strays raises no tolerance.

## Results

Each row is one run. "Moved" is when the last step of the move to the largest codebook was sent, counted from the load's end.

| Documents, searches/s | Build | Load, s | Answered/s in each 10 s | Dense CPU an answer, ms | Moved, s |
| --- | --- | --- | --- | --- | --- |
| 4 million, 600 | Before | 39 | 220, 136, 116, 113, 78, 93 | 12.5 | Not by 60 |
| | After, but for the last two corrections below | 78 | 537, 550, 474, 569, 484, 570 | 1.8 | -41 |
| 2 million, 600 | Before, release build | 60 | 49, 49, 71, 82, 122, 127, 159, 148, 92 | 17.7 | Not by 90 |
| | Before | 39 | 156, 238, 224, 241, 206, 294, 219, 288, 282 | 6.8 | Not by 90 |
| 2 million, 400 | Before | 41 | 182, 200, 201, 140, 259, 295 | 6.8 | Not by 60 |
| | After, but for those corrections | 34 | 61, 58, 49, 38, 186, 400 | 10.1 | 45 |
| | After | 55 | 31, 29, 36, 44, 367, 397 | 6.7 | 45 |
| | After | 52 | 20, 33, 47, 26, 24, 19 | 27.9 | 66 |
| | After, without the priority | 38 | 67, 73, 57, 74, 71, 61 | 22.6 | Not by 60 |
| | After, without the measured tolerance | 32 | 42, 36, 36, 18, 48, 87 | 26.1 | 45 |
| | After, without steps sent ahead | 44 | 40, 44, 52, 38, 29, 223 | 15.2 | 53 |
| | After, without the new signs of a load | 42 | 291, 264, 262, 298, 297, 358 | 2.5 | Not by 60 |

- **A long load now absorbs the work**, and took twice as long for it in the one pair of runs.
- **A load that ends just as the first codebook is ready is still bad, and its first 40 s are worse than before.** Searches scan every row until the
  move ends. Filing a row took about 20 µs here, so two million need 40 s of CPU.
- The priority brought the codebook within 5 s of the load's end, against 54 and 63 s without it.
- Without the measured tolerance, the end of the move brought little relief.
- Sending steps ahead showed no gain at this size, since the load had ended by the time of the move. No run isolates it.
- **The last row contradicts our guess that small codebooks only do harm.** That run got one of 7,500 cells midway through the load, which served well while the
  largest was trained on one thread. Two earlier builds that also trained a tiny codebook got no such second one, and answered 40 to 160 a second
  for 50 s. So a quick codebook of middling size, trained on purpose, may beat waiting for the largest. It is the next thing to try.

## What failed

- **Priority and a measured tolerance alone** left 40 to 72 answers a second for a minute. The trainer spent the load waiting for the tiny codebook's last step.
- **Sending a step every 500 ms whenever the move was urgent** queued 45 s of work at once, and dense writes waited 33 s to be acknowledged.
- **Doing so whenever the replica was behind** fed on itself, since a slow step makes that lag. Writes waited 5 s. The index must now be growing as well.
  That and filing on three quarters of the cores, in place of half, were the last two corrections.

## On a quiet machine

34e5082 and 81beebf ran in turn, three times each, on 32 AMD EPYC cores. The two sizes ran at once, each with a shard on 8 cores and the rest on 8.
They offered 15,000 writes and 1,500 searches a second. The later build has all of 0.4.0's other changes too.

| Documents | Build | Load, s | Answered/s in each 10 s, by run | Dense CPU an answer, ms |
| --- | --- | --- | --- | --- |
| 5 million | 34e5082 | 35, 41, 37 | 128 143 138 158; 100 88 79 122; 105 100 82 162 | 31, 51, 46 |
| | 81beebf | 28, 28, 28 | 78 102 115 116; 102 108 118 117; 97 108 120 124 | 40, 39, 39 |
| 2 million | 34e5082 | 14, 10, 9 | 316 334 326; 231 197 152; 256 221 242 | 14, 25, 22 |
| | 81beebf | 11, 10, 11 | 190 182 175; 192 180 225; 180 192 195 | 18, 18, 18 |

**The changes gain nothing in these first 30 to 40 s, and lose about a fifth at 2 million.** The runs were too short to show when either build recovers.
An answer costs 8 to 9 ns a document at both sizes, which suggests that every row is scanned. The busy machine misled us: there the load was slow enough
for training to end within it, and here it brings 180,000 documents a second.

The changes stay, since they also mend the dip in recall and the false drift. What is missing is a bound on the rows that have no good cell. Two ways are untried:
train a quick codebook at each doubling, or throttle dense puts while too many rows wait for one.

## A bound

Each codebook now has a capacity, and dense puts are refused while the index has half as many rows again, or too many strays.
[The manual](../docs/internals/vector-indexes.md#during-a-load) has the numbers. The cost of a search then has a limit at every commit, however fast the load is.

| Option | Verdict |
| --- | --- |
| Quick codebooks alone | No bound. A faster load still outruns each |
| Waiting for the largest codebook alone | A million rows would be scanned whole first, at 9 ms a search |
| A codebook at each doubling | Twice the moves of quadrupling. Not built |
| Shards stop applying | Directives come in the same log, so they would wait too |
| **A quick codebook at 180,000 rows, the largest at a million, and puts wait for both** | Chosen |

- **Rows that wait to be applied count.** The lag bound of 10 s would let two million through.
- **The first bound was too loose.** With 393,000 rows allowed before any codebook, a load of 380,000 left 179 of 15,000 searches missed in its first 10 s.
- **Three quarters of the cores, above searches, was wrong once the cost had a bound.** One thread outranks searches, and its helpers rank below everything.
  They get the cores when puts wait.
- **Long steps of a move held up writes** for 1.2 to 1.6 s after a load of 1.5 million. They are now long only while puts wait anyway.

### What the bound gave

An early build ran three times on the quiet machine. [The figures](figures-of-0.2.0-and-0.3.0.md#right-after-a-bulk-load) show no collapse up to 2.5 million documents, but
**the goal of a p99 under 200 ms in every 10 s is not shown.**

- At 2.5 million real documents, recall was 0.959 to 0.994, but four windows of six had a p99 over 200 ms. Eight cores were about full at that rate.
- 265,000 stand-in documents left 509 searches missed in the first 10 s. As many real ones left none.
- At 5 million, the runs' time limit cut off the searches.
- Loads took three to four times as long. We suspect that the helpers' threads shared one core.

Two corrections followed: rows that wait to be applied count, and helpers are placed on cores. Neither has been timed on a quiet machine.
On the busy one, two million documents then loaded in 32 s, with a p99 of 14 to 18 ms after it.
With the table of cells and a load average near 200, four million took 88 s. An answer then cost 0.85 ms of dense CPU, yet half of the searches were missed.
Once other work had nearly stopped, the same command loaded them in 31 s. In that one run, on the stand-in, no search was missed. Each 10 s had a p99 of 32 to 38 ms and a recall of 0.965 to 0.980.
