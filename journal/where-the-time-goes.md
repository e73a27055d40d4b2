# Where the time goes on 64 cores

## The questions

One machine holds one copy at most, with no network and no other tenants. These need the full cluster:

1. What rate do 64 cores answer now, and what is the least time that this hardware could need?
2. Shards have shed searches while their meters showed 70% of their cores in use. Where is the rest?
3. Does a run of 30 minutes count, now that the disk's reserve is smaller and the checker follows drifting clocks?
4. What do a killed, a slow and an empty shard cost at 60% of the highest rate?

The smallest cluster that answers them is the 64 cores themselves, and two machines for the load.

A fifth needs more machines: does the brief's rate of 6,000 count for 30 minutes on any cluster? Three copies answer 4,700 at most, so six should hold it with a third to spare.

## Method

20 million real documents (seed 303) and 30,000 writes/s an index, with keys and TLS, from plain release builds. Every machine was a Zen 4 with AVX-512, whose traffic passes through a tunnel on its own cores.
Six of 8 cores and 32 GB held three copies of two partitions, on 24 GB of disk. Three of 5, 5 and 6 cores each ran a log node and a gateway. Two more made the load.
Each machine's kernel counters were read once a second, and the gateways' histograms, whose buckets double, every five. Each figure is from one run.

*Before* is e3c5fdd2. *Midway* adds the smaller files, the new keyword sweep, upkeep that gives way and the routing that ends herds. One gateway's machine was replaced between them, and the shards were dealt to the partitions differently.

## The limit

It is counted for today's algorithms, as the cache lines that they must read. A line took 12 ns on these machines with six threads searching. The lines are estimated from counters in 0.5.0's stages: for dense, 89,000 with no filter and 11,000-30,000 with one, less a quarter for [the new rule](dense-juries.md). The small parts are estimates from bytes moved.

| CPU | The limit | Before | Midway |
| --- | --- | --- | --- |
| Keyword stage, ms a search: 46,000 lines in each partition | 1.1 | 4.5 | 4.4 |
| Dense stage: about 45,000 in each | 1.1 | 2.4 | 2.4 |
| The shards' other work | 0.2 | 0.7 | 0.7 |
| Gateway | 0.14 | 0.8 | 0.8 |
| **A search** | **2.5** | **8.45** | **8.3** |
| A write to one index, with three copies, gateway and log, µs | 21 | 121 | 110 |
| Cores that 90,000 writes/s leave | 62 | 53 | 54 |
| **Searches/s, at most** | **24,000** | **4,080** | **4,650** |

So the cluster was 5.2 times from the limit. A search's cost makes 3.3 of that, writes 1.15, and cores that searches can't use 1.4.

## The machines

Shares of each machine's cores in %, over a minute at 4,800 searches/s offered. *Stolen* is time for which the host ran something else.

| | Computing | In the kernel | Of both, the tunnel | Stolen | Waiting for the disk | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Before: the slower partition's shards | 71-85 | 9 | 2 | 2-16 | 0 | 4-5 |
| Before: the other's | 68-70 | 7-8 | 1 | 0-3 | 0-1 | 22-23 |
| Midway: the slower partition's | 86-87 | 8 | 2 | 1 | 0 | 4 |
| Midway: the other's | 73-81 | 7-8 | 2 | 0-4 | 0 | 12-15 |
| Midway: gateways with log nodes | 20-44 | 23-27 | 7-9 | 5-42 | 1-3 | 12-23 |

A shard receives 18 MB/s and sends 10. It wrote 120-135 MB/s to its disk before, and 83-115 midway.

**"70% in use" was a mean over unequal machines.** The same writes took one partition's machines 1.2 times as long as the other's. Those were full, and the other partition waited for them.

## One search

In ms inside the gateway. A search waits for every partition in each step, so half of the machines have finished when the quicker partition has, and the slower one is both the 90% and the last.

| Step | Before, 3,000/s: typical | Slowest 1% | Midway, 3,000/s | | Midway, 4,800/s | |
| --- | --- | --- | --- | --- | --- | --- |
| Waiting for a wave | 5 | 39 | 5 | 22 | 9 | 48 |
| Barrier and statistics | 13 | 122 | 11 | 61 | 19 | 94 |
| Gathering | 31 | 196 | 21 | 84 | 67 | 196 |
| Fetching, which most searches skip | 0 | 23 | 0 | 21 | 0 | 22 |
| **At the client** | **66** | **344** | **53** | **134** | **116** | **Shed** |
| The limit: three round trips of 2 ms, and half of 2.5 ms of work | 7 | | | | | |

## Why the last were last

| Cause | How it showed |
| --- | --- |
| A slower machine | Above. At 4,800/s the slower partition's queues were 34-38 ms, and the other's 9-12 |
| A gateway's host | One or two of the three lost 30-66% of their cores. Their writes took four times as long to store. Before, that put fleets 12 s behind, and searches with a limit were refused |
| Herds | One partition's three queues were 4, 111 and 70 ms at one instant, since all gateways chose the same replica |
| A disk that hangs | At most times one shard had 8-13% of its cores waiting for a disk that can write 800 MB/s. At 2,900/s, before, 0.8% of the searches were shed in eight minutes. That run was then stopped |
| More work | A pasted paragraph costs five times a plain search, but its median was only 9 ms higher. The queues make the tail |

## The load

20 million documents took 430 s before, and 380 midway. Every shard follows the same log, so all ended together, and they were 72-90% idle throughout. The writers wait for gateways and log nodes, of which two had lost half of their cores to the host.
The limit is about 60 s: 60 million writes at 21 µs on 64 cores take 20, and each shard writes 15 GB at least once, while each log node stores 19 GB at the tunnel's 300 MB/s or so (estimated).

## Faults, before

At 1,900 searches/s, which is under half of the most.

| Fault | Missed | What else happened |
| --- | --- | --- |
| A shard is killed, and started 25 s later | 1 | p99 was 207 and 227 ms in two windows of 10 s. It took 9 s to open its store, and 12 to catch up |
| Four busy loops beside a shard, for a minute | 1,218, or 1.1% | 1,169 of them in the last 10 s |
| A shard returns empty | 4,054, or 3.6% | It copied 18.7 GB from one peer in 142 s. **That peer kept the lent files while it merged, filled its disk, and every writer stopped for 105 s** |

No checked answer broke a promise in any run. Among 284 answers against brute force, keyword lists were exact, dense recall@100 was 0.98, and the top ten overlapped the exact ones by 0.984.

## After the changes

*Late* adds the dense stage's opening, more work on writes, and the fixes for lenders and hung disks. It had a new seed, 404, and one more gateway's machine was replaced, so the columns differ by more than the code.

| | The limit | Before | Late |
| --- | --- | --- | --- |
| CPU ms a search: keyword; dense; the rest | 1.1; 1.1; 0.3 | 4.5; 2.4; 1.5 | 4.4; 2.3; 1.5 |
| CPU µs a write | 21 | 110-121 | 96 |
| Searches/s, at most | 24,000 | 4,080 | 4,660 |
| The highest rate with p99 under 200 ms, in steps of 40-60 s | | None, from 2,400 up | 4,200 |
| Idle, at the most: the slower partition's shards; the other's | 0 | 4-5%; 22-23% | 1-2%; 8-14% |
| At 4,200/s, typical and slowest 1%, ms: the wave | | 7, 36 | 5, 23 |
| Barrier and statistics | | 14, 79 | 12, 50 |
| Gathering | | 64, 198 | 29, 95 |
| Loading, s | 60 | 430 | 190 |

**What stands in the way is the two stages.** They are 6.7 ms of a shard's 7.5, and neither moved on these processors, although loops on Zen 3 showed gains of 13-30%. At the highest rate the cores are now full, so coordination has under a tenth left to give.
The keyword sweep [waits for memory](keyword-coarse-cells.md), and connectors are untouched. 6,000 a second with the usual slack needs about 5.2 ms on the shards. A profile-guided build, which these runs lacked, has given 0.7.

**Short steps flattered it again.** Thirty minutes at 3,800 a second missed 1.5%, and every shed search that named a partition named the slower one. In the steady state a search cost 8.9 ms and a write 114 µs, and keyword merges 21 µs of that.
Writes took over a second in 48 windows. In the first minute the host took 62% of one log node's cores and about 30% of the others', and ordering a batch took 250 ms in place of 55. We did not trace the later windows.
A run that counts needs log nodes that the host leaves alone, and a lower rate: try 3,200. Nothing moves a leader off a slow machine, as far as these runs show.

## The brief's rate

Midway's cluster got six more shards, which filled from their peers in about two minutes, and three gateways on machines of their own. Its 136 cores ran 6,000 searches/s for 30 minutes. It had a p99 of 113 ms and missed 4,427 of 10.8 million searches, and its writes were searchable in 1.4-1.8 s.

The three reasons for which 0.5.0's run did not count are gone: no put was refused, the overlap was 0.986, and clocks 169 ms apart raised no false flag.
A fourth took their place. In 23 of the 180 windows, a write's p99 until searchable was over a second, although the best replicas lagged by under 0.25 s. Single shards waited for their disks for up to 6% of their cores' time.
We think that a replica whose disk hung [held up the searches that followed a write](lending-and-hung-disks.md). The fix came after this build.

## Wrong guesses

- That the disks could write only 130 MB/s, since every shard wrote just that much. It was what the merges needed.
- That a load had ended because our wait for it had. The first run of searches never began, and eleven machines stood idle for five minutes.
- That one replica's passing lack of room had refused puts. The report showed no refusal until a second copy was away.

## The last runs of 0.6.0

These questions need many machines again, and are written down before any is borrowed.

1. Which rate counts for 30 minutes on 64 cores, with a guided build and the fixes for slow machines? That takes the 64 cores and two machines for the load.
2. Does 6,000 count on twelve shards, now that a write need not wait for a slow replica? Six copies was the cluster that missed only by that.
3. Do 400 million documents hold 6,000 searches a second through four faults? One copy takes 40 shards. What it answers will show whether two copies are enough, or three are needed.
4. What do the hard cases cost at 60% of that rate, at full size and in three zones? The two clusters of 64 cores stay for that.

[The manual](../docs/performance.md) has the results. Every machine was a Zen 5, so the rise from 4,660 to 6,560 at most is mainly the processor's. What the code gained is that a long run holds: writes were searchable in 0.37 s
although one shard's host took 23% of its cores on average, and 45% for five minutes. The fixes were to [slow replicas](slow-replicas.md) and [slow machines](one-slow-machine.md).

| At 5,000 a second, for 30 minutes | The limit | Measured |
| --- | --- | --- |
| CPU ms a search: keyword; dense; the rest | 1.1; 1.1; 0.3 | 3.3; 1.8; 1.3 |
| CPU µs a write | 21 | 98 |
| Searches/s, at most | 24,000 | 6,560 when fresh, and about 5,500 to 5,900 later |
| Mean ms in one gateway: the wave; barrier and statistics; gathering; fetching | 7 in all | 5; 9; 23; 0.4 |
| The slower partition's shards, %: computing; kernel; stolen; idle | | 50-79; 8; 0-23; 12-18 |
| The other's | | 68-69; 7; 1-2; 20-21 |
| Gateways with log nodes | | 24-34; 25-30; 1-18; 28-36 |

The limit was counted on Zen 4. **The keyword stage stands in the way:** it is over half of a search and three times its limit, and with AVX-512 plain words [cost more than in 0.5.0](keyword-coarse-cells.md).
6,000 with the usual slack needs about a sixth off the shards' work. The gateways' machines spend as long in the kernel as computing.

### All the runs

| Cluster | Build | What happened |
| --- | --- | --- |
| 64 and 116 cores | Guided, a9a1fc69 | Hits repeated, and filings were missing for good. [The compiler was at fault](guided-build-fault.md). We had not checked that build before borrowing the machines |
| 64 cores | Plain, a9a1fc69 | One log node lost 61% of its cores during the load, and went on leading two indexes, so the new handover did not work there. We replaced that machine |
| | | Steps of 20 s from 4,200 to 6,600: p99 69, 69, 125, 156 and 237 ms. Then 30 minutes at 5,000, and four hard cases |
| 116 cores | The same | 30 minutes at 6,000 |
| Another 64 cores | Guided, 44ab4bb4 with the reworded tag | At 6,000, three shards were 99% busy. The gateways counted 8% shed in eight minutes, and 1.2% in the last 20 s, so we stopped it. One gateway did seven eighths of that shedding, which we did not trace |
| | | Loaded again in three zones, for the faults and the flood |

### What went wrong in the checks

- **The benchmark's plain words can be a citation.** Its check of short lists then flags a right answer, and it does so while it runs, so the record can't be judged again. Queries should leave out such words. We changed no checker to make a run count.
- The zone was lost on a fixed schedule, before the emptied shard had filled. So that case is a double fault, and only its last minute is the zone alone.
- The mass seal followed the dump on one cluster, and says more of the dump. Why searches near 300,000 near-duplicates are so dear is not traced. In 0.4.0, at a lower rate, 0.3% were shed.
- Two of the mass seal's windows had a dense recall of 0.66, which looks like two searches that each lost nearly their whole list. Ties among the near-duplicates may explain it. We had no time to look.
- The flood's usual key needed a larger share, as the manual says. Drift never began, for an option that we gave twice.
- Two of the three runs beside 0.5.0 had top-ten overlaps of 0.94 and 0.93, from about 70 hits each, where 0.5.0 had 1.0. [A large sample](dense-opening.md) shows no difference.

All of these, with the 400 million, used 841 core-hours. The two clusters of 64 cores took about 165, of which a third went to the hard cases.

An earlier run on Zen 4, at 2,400 a second, missed nothing for a killed or an emptied shard, and 9% for a slow one. That began the work on slow replicas.
On 2.4 million documents and Zen 3, a search had cost 0.81 of 0.5.0's CPU and a write 0.83, in three alternating runs each.

## Level 8

[The questions](questions-for-64-cores-at-level-8.md) came first. [The manual](../docs/performance.md) has the results and the hard cases.

### What was known of 0.6.0

A plain build had run on 64 Zen 4 cores, whose hosts took 20-65% of several machines for minutes. It answered 4,900 a second at most when fresh, at 8.5 ms a search and 104 µs a write. Thirteen minutes later those were 3,450, 10.0 and 117.
At 2,400 a second, searches of 22 words under drift missed 12%, and so did those among near-duplicates, which cost up to 21 ms in the keyword stage and 9 in the dense one. A lost zone missed 12-20%, an emptied shard 0.9%, and a killed one nothing.
A log node kept its lead for four minutes with 53-66% of its cores stolen, and one gateway of three did 99% of the shedding.

In a store of 4 million, steady writes made a search 1.21 times as dear as at rest, and 1.27-1.35 once `SealedEntries` had latched. Dead keyword rows and nine small segments took about 85 µs each, of 1,700.
The guided build had given 6-7%, dearer segments 3% and larger files 1% more. Less garbage, `target-cpu=znver5` and `prefetchnta` had given nothing or lost.

### Each change by itself

These are thread CPU on a busy Zen 5, new over old. Each entry has its method and its worse runs.

| Change | Gain | Under writes? |
| --- | --- | --- |
| [Fewer steps in a sweep](keyword-fewer-steps.md) | The keyword stage of plain words 0.94-0.95, and of paragraphs 0.91-0.92 | Yes |
| Longer windows, and pruning only where it pays | Words 0.97-1.00; paragraphs 0.98-1.01 | Yes |
| [Fewer small segments](merging-by-demand.md) | The keyword stage 0.90-0.95, for 1.6-2.6 µs more a keyword write | Yes |
| [Conditions](conditions-plateau.md) | 0.92-0.97, in a loop | No |
| [Keyword crowds](keyword-crowds.md) | Aimed at 150,000 missing copies, 17.5 ms to 3.5; at live ones, 1.8 to 1.25 | No |
| [Dense crowds](dense-crowds.md) | Aimed at missing copies, 172-227 ms to 3.4-3.9 | No |
| Dense lists that are kept, and no look-up among gone rows | 0.95 and 0.99 of a plain search's dense stage, in one run | Yes |
| No latch | Not timed. It took 8-9% of search CPU while set | |
| [Edits' gaps dropped under a watermark](what-the-gaps-cost.md) | Applying to three indexes, 16.6-20.5 µs to 12.6-14.3, which is 0.6.0's again | Yes |
| [Hidden rows' counts](uncounted-rows.md) | With 1% withheld, 321-358 µs to 82-93 | Yes |

Together, four builds ran side by side on a quiet Zen 5, three times with the cores dealt anew. Each had one shard of 1.5 million documents on 4 cores, 5,000 writes/s an index and 600 searches/s, for 20 s after 40.
The benchmark's split of unmetered time between searches and writes was unsteady, so the table has the metered stages and the whole.

| Build | µs a search in the shard's stages | Of 0.6.0's | Cores busy, in all |
| --- | --- | --- | --- |
| 0.6.0, plain | 1,437, 1,380, 1,424 | | 2.11, 2.05, 2.00 |
| ae56ad9e, plain | 1,358, 1,260, 1,336 | 0.94 | 2.10, 1.88, 1.98 |
| ae56ad9e, guided | 1,272, 1,185, 1,222 | 0.86 | 1.81, 1.62, 1.75 |
| c8bb91de, plain, with the later changes | 1,358, 1,263, 1,226 | 0.89 | 2.03, 1.83, 1.84 |

So **the guided build gives about 9%, which is half of the gain or more.** Keyword lists were exact. One run of 0.6.0 and one of c8bb91de had a figure of 0.94 for quality, from 65 and 32 hits.

At ten million documents on Zen 3, the guided build took [0.92 of 0.6.0's CPU](../docs/performance.md#beside-060) for a search, where the aim was 0.85, and 1.03 for a write. Only the gateway's part fell in every run. The sweep's new kernels need AVX-512.
The host kept the first new run waiting for 30 s. The third missed 521 searches at 1,400 a second, for a cause that is unknown. The short warm-up also ends before edits' gaps are dropped.

### On the 64 cores

The guided build of ae56ad9e had passed `scripts/prove-build`. It lacks the refill from several peers, the last two dense changes and the testers' mends. Every machine was a Zen 4 (family 25, model 17).

| At 4,300 a second, for 30 minutes | The limit | Measured |
| --- | --- | --- |
| CPU ms a search: keyword; dense; the rest | 1.1; 1.1; 0.3 | 4.1; 2.2; 1.4 |
| CPU µs a write | 21 | 106 |
| Searches/s, at most | 24,000 | About 5,400, from the idle share |

The limit is counted as [above](#the-limit). 0.6.0's one long run on Zen 4 had cost 8.9 ms and 114 µs, on other machines, and missed 1.5% at 3,800 a second.

| ms in a gateway: typical; slowest 1% | Seven calm minutes | All 30 |
| --- | --- | --- |
| Waiting for a wave | 4; 12-18 | 4-5; 12-17 |
| Barrier and statistics | 7-8; 36-40 | 6-8; 41-44 |
| Gathering | 18-19; 50-53 | 21-22; 141-149 |
| Fetching | 2; 10-11 | 2; 10 |
| At the client | About 33; 73 | 41; 166 |
| The limit | 7 | |

| % of the cores, over the 30 minutes | Computing | In the kernel | Waiting for the disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The first partition's shards | 71-79 | 7-8 | 0 | 7, 1, 6 | 12-14 |
| The second's | 72-75 | 7-8 | 0 | 2, 0, 0 | 17-19 |
| Gateways with log nodes | 24-32 | 23-28 | 2 | 3, 6, 10 | 36-40 |
| The ten shards of the 104 cores, at 6,000 | 45-70 | 6-8 | 0-1 | 1-5; two had 13 and 16 | 23-32 |
| Their gateways with log nodes | 22-26 | 20-22 | 2 | 10-14 | 38-42 |

A shard received 18 MB/s, sent 9 and wrote 108-117 to its disk.

**Why the last were last.** All the shedding came while a host took 15-42% of one of the first partition's shards, which left its two peers full. That began in the minute in which we started the 104 cores beside them, so our own machines probably took those cores. The two clusters should have run in turn.

**The first try was worse.** With a plain build and seed 808, the two slowest shards, which applied writes 1.2-1.4 times as slowly as the rest, fell into one partition. Steps of 30 s had a p99 of 70 ms at 3,800 and 69 at 4,300, and then answered at most 4,800, while the other partition was 11-21% idle.
We loaded again with one of them in each partition. Nothing in the product does that for an operator.

The stricter rule for ties came after these runs, and judged their records. All this used 180 core-hours.

### What stands in the way

- **The keyword stage is still 3.7 times its limit.** The aim was a quarter off, and it got about a tenth. In a plain search no part has much over a fifth: sparse lists 21%, the sweep 19%, finalists 14%, pieces and probes 11% each. A search that is repeated at once is only 15% quicker, so memory is no longer the main cost.
- Sketches for rarer words gave 5% for 41% more index, and a better first threshold 1-4%. Conditions wait for memory, and probably need another format.
- The dense stage's rule reads the cache lines that it costs. Eleven other settings gained 1% at most.
- **At 60% of the rate, two replicas do 90% of the work that three held.** Searches also cost more at a lower rate, 8.9-9.3 ms, probably since batches are smaller. So an emptied shard's peers have no room to lend, and any slower machine sheds.
- A mass seal sheds in its first 10 s. About a tenth of such a shard unpacks documents' entries, perhaps for searches that were pinned before the seal. That is not traced.
- Drift kept the shards 83-91% busy at 60% of the rate, which is not traced either. We gave the machines back before its answers had been judged.
- Two shards that caught up on five minutes of writes ran short of disk, and one's checkpoints failed for a while. Both recovered, about 90 s after their start.
