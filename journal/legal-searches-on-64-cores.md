# What the stages' gains came to on 64 cores

## The problem

A real legal search cost 47 ms on 2dc3b9e, and had to cost about 5. Seven lines of work ran side by side, each timed on one machine
against its own start: [plain words](keyword-sketches.md), [conditions](conditions-once.md), [dense](dense-roofline.md),
[batches](batches.md), [the queue](one-queue.md), [writes](cost-of-a-write.md) and [opening](opening.md). This entry records the whole, at
20 million documents under full writes. [performance.md](../docs/performance.md) has the current figures, and [another entry](figures-of-d65d08c.md) all of the first round's.

## The first round

The first three rows shared one set of machines, and the last had the set on which 2dc3b9e ran. Each is one run.

| Build | CPU ms a search | It answers at most | What it showed |
| --- | --- | --- | --- |
| 5571968, just after a load | 44 | 350-1,000/s | 17 ms a search was on no meter |
| 5571968, three minutes later | 28 | 1,100/s when offered 4,000-6,000, and 1,500 when offered 3,000 | Two thirds of the searches were refused after a first turn. Those that were answered took over a second |
| f547962 | 16.6 | 2,000/s, and 1,700 at three times that | Parked work counts in the reported wait, and sketches no longer verify a whole job's reads again |
| d65d08c | 15.6 | 2,250/s, also at 6,000 offered | Keyword 7.3, dense 5.0, gateway 1.2, statistics 0.9 |

### Wrong guesses

- **That a loop on a settled store predicts the cluster.** Dense took 0.9-1.1 ms a partition in its loop, and 2.5 in the cluster. Plain words took
  1.3-1.6 in theirs, and 2.4 on the idle cluster. The notes had warned of 1.5-2 times, and the first full run still came only after 40 minutes of tuning.
  Its two worst findings, the collapse under overload and the repeated verifying, showed in no loop.
- **That what helps real text would not hurt the stand-in.** In loops the stand-in was level for keyword and a tenth dearer for dense. Under writes
  it was 27% and 52% dearer on one machine, and about 28% and 20% on 64 cores. We first ran it there with the final build, too late to act.
  For dense, the stopping rule scans 175 cells where the table scanned about 100. For keyword, a sweep of sketches reads every strip of the swept
  lists, where the old executor skipped by a rare word; that this is the cause is a guess. **On the same machines 2dc3b9e held 5,000 a second for 30 s, and this build 4,000 for 20 s and 3,000 for three minutes.**
- **That derived structures in memory are free.** Sketches, column indexes, links and each search thread's share of the allocator took memory that can't
  be paged out from 300 to 650 bytes a document.

## The second round

This time a 64-core cluster of each workload ran main every 20 minutes while the work went on. Each row is one run of real text on one set of machines,
whose hosts took up to half of a machine's CPU at times. CPU is in ms a search.

| Build | What it added | Keyword and statistics | Dense | All | It answers at most | p99 under 200 ms up to |
| --- | --- | --- | --- | --- | --- | --- |
| 67167cc | | 7.4 | 4.4 | 14.2 | 2,300/s | 1,600/s |
| cba0454 | [Stored sketches](stored-sketches.md) and checksums, [root counts](roots-and-seeks.md), [second cells](second-cells.md) | 5.8 | 5.0 | 15.2 | 2,800/s | Under 2,000/s |
| 70f71fa | [Busy cores](idle-cores.md), [a cheaper sweep](keyword-sweep-costs.md), locked pages | 5.1 | 4.7 | 11.6 | 3,100/s | Under 3,000/s |
| 674d902 | A new load, so few strays; [the dense stage's small costs](dense-long-tail.md) | 4.9 | 3.1 | 10.0 | 3,750/s | 3,000/s |
| 67d78c6 | Pages read back, not locked; whole-program optimisation | 4.4 | 2.6 | 9.0 | 4,500/s | 3,600/s |
| 255d95b | Gentler shedding, and a settled store | 4.1-4.7 | 2.3-2.7 | 7.7-9.1 | Not tried | 3,800-4,100/s, in two runs of four |

The rows mix several changes each. The entries that they link to have what each gained by itself.

### Wrong guesses

- **That two kernels were the cost.** The keyword sweep and the dense screen were 35% of the search threads' time. Allocation was 7%, the damage guard 5%, and the
  rest was spread over some forty places. Reading two fifths fewer sketches hardly moved the dense stage until those were cut too.
- **That stored checksums could only help.** These machines evict pages that sit idle, so a shard with 15 GB free took a few page faults a second. Each made every
  search verify all that it read, and verifying became **half of all search CPU**. No loop showed it, since none ran long enough for a page to go idle.
  Locking half of the files cured it at 1,000 bytes a document, and was [replaced](larger-than-memory.md).
- **That the gap between the highest rate and the rate that counts was in the queues.** It was [idle cores, merges and a starved machine](slow-spells.md).
- **That a 30-minute run needs only the room of 20 million documents.** Appends outrun the deletes that find a document, by about 3,000 a second, so it ends with 25 million.
  Our one attempt first had to deliver an interrupted run's writes, and filled its 32 GB disks at 26 million. Puts were then refused, as they should be.

## What is left

At 6,000 a second the shards have about 6.3 ms for a search, and take 7.0-7.5 at their best. The rate that counts is 85-90% of the highest, so they must come to 5.5.

| Step | Why | It might give |
| --- | --- | --- |
| Keep merges going under a lasting overload | After 15 minutes over capacity, the stand-in's stores were paged from disk and capacity had halved. Starved merges are the suspect, but the corpus also grew by a sixth | A fault's end |
| Find why the stand-in sheds after five minutes at 6,000/s | Its mean cost stayed at 4.7 ms, so large merges on full disks are the suspect. Not traced | Runs that last |
| Give partitions equal capacity, not an equal count | At 3,800/s one partition's shards had 0.6-1 core idle, and the other's 2 | 10% |
| Cheaper merges | Writes take 1.5 of a shard's 8 cores, and merging by demand raised their part | 5-10% |
| Keyword: filter masks, a finer scale for paragraphs, lists of word pairs | The sweep is within 1.4 times of its roofline, but is under a third of the stage. Pairs need 25-60 bytes a document, and disk has no room | 15% of the stage |
| Rows that another index lacks | Every search scores them, so a dump costs three times a calm search at its peak | The hard case |
| The fixed cost of a partition | About 250 µs in dense and 180 in keyword, whatever its size | Half, on ten partitions |
| 1,500 allocations a search | 5-7% of the search threads' time | 5% |
