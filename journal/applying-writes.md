# Applying and merging writes on a shard

## The problem

One thread applied a partition's keyword commits, at about 27,000 writes/s. A partition of a two-partition cluster gets
15,000 a second, and 75,000 in a burst. So a burst was throttled, and loading 20 million documents took 370 s. Every replica
also repeats the work, about 6 of 64 cores for the keyword index alone.

All figures here are from one 32-core AMD EPYC virtual machine, with data on tmpfs. Other work kept its load average between
20 and 200, so they are noisy. The cluster had one partition and one replica. "Before" is `d6f919b`.

## Several threads

| Option | Verdict |
| --- | --- |
| Split one step's work among threads, and join them | Not built. The serial parts would stand idle meanwhile, and the store would need threads of its own. |
| Build further steps at the apply lane's priority | Not built. Four builds of 4 MiB would take half the cores from searches for over 100 ms at a time. |
| **Decide and publish in order, and build further steps at a low priority** | Chosen. Each stage is an ordinary job on a lane, so the simulation interleaves them too. |

Three alternating runs, with the whole cluster on 8 cores. "After" is `12dc2b9`.

    benchmarks/one-machine.sh 1000000 15000 100 85 --warm-up 10 --burst keyword --calm 15 --pagers 0    # PARTITIONS=1

| | Before | After (50 s runs) |
| --- | --- | --- |
| Load, thousand documents/s | 32, 34, 36 | 113, 86, 126 |
| The burst drained in, s | 44, 49, 38 | 0, 0, 0 |
| Greatest apply lag, s | 26, 24, 24 | 1.0, 0.9, 1.4 |
| Batches throttled | 174, 153, 157 | 0, 0, 0 |
| Search p99, ms | 99, 85, 72 | 234, 175, 199 |

The worse p99 set in about half a minute after the load, outlasted the burst, and came with dense lag. That fits the first codebook
move, but was not traced. The next runs began from a settled cluster of 1.5 million documents, with 500 searches/s and a minute of calm.
Each cell is one run.

| Bursting index | Commit | The others' write p99, with watermarks | Without | Drained, s | Search p99, ms |
| --- | --- | --- | --- | --- | --- |
| Dense | `3a7695e` | -14%, -17% | +8%, +6% | 0, 0 | 41, 34 |
| Token | `3a7695e` | +2%, +1% | -4%, -3% | 0, 0 | 36, 38 |
| Keyword | `3a7695e` | +27%, +15% | -9%, -18% | 2.0, 0 | 147, 157 |
| Keyword | `12dc2b9` | +15%, +21% | +33%, +35% | 0, 3.1 | 39, 80 |

**A keyword burst still raised another index's p99 by over 20% in three runs of four.** Calm windows of one run differed by 10-40% among
themselves. In the first keyword run, 2% of the searches in one 10 s window were missed. No promise was broken in any.
[write-path.md](write-path.md) follows the rest of that story.

## The cost of a write

`cargo bench -p tidemark-keyword -- writes`, in µs a put, three alternating runs:

| | Before | After | What changed |
| --- | --- | --- | --- |
| Build 1,000 rows | 10.8-13.5 | 7.4-8.7 | No branch on whether a word is new; a straight path for a list of one posting |
| Statistics | 11.8-13.6 | 7.4-8.7 | A step of several commits had read its new rows' text a second time |
| Merge into 7,000 rows | 4.8-5.5 | 4.1-4.3 | Rows are ranked with a bitmap instead of sorted; no heap of words |
| Into 49,000 | 5.0-5.4 | 3.1-3.6 | |
| Into 343,000 | 4.2-4.5 | 2.4-4.0 | |
| Rewrite one segment | 1.6-1.9 | 1.0-1.2 | |

**The aim was to halve the cost, and a running shard gained only an eighth.** At 15,000 writes/s into each index and 1.5 million
documents, in the µs a write that `tidemark bench` prints, three alternating runs against `6980c94`:

| Keyword | Before | After |
| --- | --- | --- |
| Applying | 7.6, 7.4, 7.9 | 5.3, 6.1, 5.9 |
| Checkpoints | 1.9, 1.9, 2.0 | 1.1, 1.2, 1.2 |
| Merges | 2.9, 3.1, 4.1 | 4.5, 4.9, 3.9 |
| Searchable p99, ms | 139, 166, 151 | 119, 140, 938 |

Merges cost more because there is now one more level of them, for the searches' sake. The 938 ms is the second wrong guess below. The profile is
flat: the largest item is a fifth of the keyword work, and much of it is cache misses.

## The merge policy

A keyword segment costs a search 3-6 µs whatever its size, and a level of merging costs about 3.5 µs a row. At 2,000 searches and
12,000 puts a second on a replica, the sum is within 8% of its least for any growth from 5 to 14, so it stays at 7. A dense segment of some
size costs a search 25 µs, and its growth stays at 3.

Seven steps of a busy partition were just over the 8 MiB bound on merges in memory. So no such merge ever ran, which showed as a function
missing from a profile, and searches went through up to 35 tiny segments. The bound is now 16 MiB.

With 3.4 million documents, five large files instead of eleven took a search from 338, 342 and 302 µs to 322, 279 and 266. By arithmetic that is
0.7 of 64 cores, less about 0.3 for more merging, and it needs twice the room for a merge. The cap on files was left alone.

## Wrong guesses

- **That the write path's own threads were the only cost of writes.** In the first profile, finding `missing_since` took 43% of the search
  threads' time. A trickle of edits kept each second of the load's gaps open, and every page at an old view scanned them all. Marks now let
  a reader skip them, and the function has left the profile.
- **That a low priority can only help.** At first any step that overlapped another was built at it. On a crowded machine such a step held up
  all after it for a second. Now only a replica that is 250 ms behind does so.
- **That splitting words was worth speeding up.** Classing 512 bytes at a time into a bitmap saved about 0.2 µs a reading, too little for a change to
  rules that are part of the format. It was not committed. Compiling for AVX2 and BMI2 gained nothing.
- **That code without branches is always quicker.** Dropping dead rows in the loop that renumbers them made each store's address wait for a cache miss.
  A second pass was quicker.
