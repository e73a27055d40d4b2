# Idle cores beside a queue

## The problem

On 64 cores the stand-in saturated at 5,200 searches/s, but kept p99 under 200 ms only up to 3,000. The suspects were merges, the choice of replica,
hedges and shedding. A trace of each call showed something else. At 5,000/s a shard had 3.2 of its 8 cores idle, while its search threads spent 2.4
cores' worth of time runnable and waiting. A gather of 3.4 ms of CPU took 16 ms, after 11 in the queue.

These machines' kernel wakes threads on cores that are already busy, to keep few of the host's awake. Turns of 3 ms made that worse: a search that shared
a core outlasted its turn, was parked, and woke another thread on a busy core.
[An earlier entry](routing-and-queues.md#the-idle-third) had cleared the kernel's scheduler by timing only the network's threads, and had concluded that the idle third was not there.

Unless they say otherwise, figures are from the stand-in with 20 million documents under full writes, in two partitions of three 8-core replicas. The host takes 0-40% of a
machine's CPU from one minute to the next, so a temporary build switched between the options every 3 s inside one run. Times are in ms, inside one of the three gateways.

## Cores

At 5,000/s, for 6 s each:

| Option | Mean | p50 | p99 | Messages for 100 gathers |
| --- | --- | --- | --- | --- |
| As it was | 72 | 64 | 190 | 36 |
| Search threads wake on the emptiest core | 51 | 46 | 146 | 28 |
| Applying and merging start there too, and no spare threads | 48 | 44 | 98 | 28 |
| **Turns of 8 ms as well** | 46 | 44 | 87 | 9 |

A saturated shard is then 95-98% busy. A thread is bound only until it runs, since binding it for good would fail where several shards share a machine. On one such machine, with 8 cores
and two alternations, medians were 20 and 20 ms against 33 and 22, and p99 239 and 64 against 127 and 64.

With turns that long, few searches are parked, and those few are the ones that make p99. So parked jobs have a fifth of the cores however few they are, where two had had 3%. That was not timed apart.

## Rounds and batches

| Option | Mean | p99 | Conditions |
| --- | --- | --- | --- |
| A round for fetching | 90 | 210 | 2 million documents, 6,000/s, near saturation |
| **Twelve hits with each gather** | 55 | 133 | The same. The round had taken 11.5 ms, and 2% of pages still need it |
| Convoys of up to 32, pace 5 ms | 37 | 73 | 5,000/s, 12 s each |
| The same, pace 3 ms | 32 | 83 | |
| **Convoys of up to 8, pace 5 ms** | 29 | 57 | |
| The same, pace 3 ms | 32 | 70 | |
| Choosing a replica by its queue alone | 81 | 183 | 8,000/s, saturated |
| **By its speed too** | 78 | 177 | The same; within the noise |
| Choosing afresh for each round | 74 | 179 | As in the first row, against 58 and 163 |

The first pair overstates the gain, since any saving shortens a queue that is near saturation. Eight dear searches take a replica about as long as 32 cheap ones, so convoys are sized by their work.

A search that has its wave to itself still fetches. Its round is only a round trip, and the test that loses a replica at each step of a search needs all three to exist. Under fusion a guess
by rank missed on every page of the simulation's test, so none is made.

## The gateway

A search costs a gateway 0.24 ms at 4,700/s, and about twice that at 2,000/s, beside 0.6 cores for its writes. The profile is flat: the kernel 27% (mostly waking threads), allocation 13%, choosing dense cells
8%, the runtime 7%, HTTP/2 5%, decoding and sorting 7%. Most of it is cache misses between threads.

| Option | Outcome |
| --- | --- |
| One, two or three threads in place of five | At 2,400-3,600/s they took 1.05, 1.5 and 1.45 cores against 1.5, and the first round 19, 14 and 10 ms against 9. Left |
| Binding each of those threads to a core | 4-6 ms less in 45, of which 1.5 is clearly the gateway's. It would hurt where processes share a machine. Left |

**Roofline of the median.** A round trip is 3 ms here, and a search needs three: the client's, the barrier with the statistics, and the gather. With half a pace and one gather of 2 ms that is 13.5 ms. Measured at 5,000/s:
the wave 4, the first round 7, the gather 15, and the client's part 4-8. Each round waits for the slowest of its calls, each hop on a busy machine waits 0.1-0.3 ms for a core, and the gather's 50 kB
take 2 ms longer through the tunnel than a small reply does. The gather's queue shrinks only with the stages' cost.

## Shedding

A refusal is a miss, so refusing at a queue of 55 ms lost searches that would have been in time. But a queue of 90 ms that lasts makes too many late. So the queue may reach 90 ms, and is cut to 35 as refusals go on.
Offered 15,000/s with 2 million documents, the cluster answered 8,900/s with its shards 96% busy, and p99 was 148-248 ms at the three gateways.

Three times capacity is harder, as reading and refusing 27,000 requests a second slows the gateways, which then hear of their searches 70 ms late. Capacity was about 9,000/s. In time is under 185 ms inside the gateway.

| The share let in | Answered a second | In time |
| --- | --- | --- |
| Falls to nothing 55 ms above the queue wanted. It swung four times a second, and shards were a sixth idle | 7,200 over 20 s | 6,570 |
| **Falls to nothing at 145 ms** | 8,090 and 8,690, for 10 s each | 6,980 and 8,000 |
| The same, with the gateway's own wait counting half as much | 8,640 and 8,830 | 7,690 and 8,400 |
| As the last, with a queue of 50 ms and twice the memory | 8,740 and 8,480 | 8,080 and 6,660 |

So 83% of capacity is answered in time, where the goal is 90%. The third row is better, but a gateway that is itself the bottleneck would then never start to shed.

## Dear clients

At 4,000/s with no writes, `bench contention --searches 4000 --seconds 15` gave ordinary searches a p99 of 81, 55 and 50 ms beside 16 clients of `exact` scans, paragraphs and 2,000 candidates, with none refused. The scans had 17 of
the shards' 48 cores. The 15 s with no such clients came straight after a restart, and refused 1.5%.

## Packets

Ten two-core partitions of 20,000 documents, and one gateway with all of the 1,000 writes a second: 16 packets a search at 335/s, and 10.8 at 700/s. Writes alone make about 3,000 a second, so a search adds 7.2 and 6.5.

## A burst

Keyword writes at five times the rate for 15 s.

| Applying may take, while searches queue | Searches/s | Shed | Windows of 10 s with p99 under 200 ms | Keyword staleness, at most |
| --- | --- | --- | --- | --- |
| 15% of the cores | 5,000 | 51,600; 70,800 | 0 of 4; 1 of 5 | 12 s |
| **1.5 times what it usually does** | 4,500 | 3,700 | 5 of 6 | 21 s |

The rates differ, and the second build had smaller convoys too. The cap of 15% had counted only applying. With the checkpoints and merges that follow, the burst took 2.3-3.5 cores of 8, and made each search nearly twice as dear.
Replicas also drifted apart at their machines' speeds, until the fastest had all the searches and the others stood idle. The price is staleness, and writers that are throttled for longer.

## Doomed searches

When a lagging index passed the searches' limit of 5 s, each of them waited up to a second for it, and 1,759 more found no place at the client. An index that is over 3 s stale is no longer waited for.
Each refusal also sent its own call to every partition, on the link for large replies. Those share the convoy's batches. At 5,000/s the worst 10 s then had a p99 of 108 ms and no miss, against 528 ms and 1,780 misses.

## Acknowledging writes

Commits had been 40 ms apart under any stream. They are so only when a tick holds 96 KiB, which the full workload's do. At 3,750 writes/s on one machine, a keyword write's p99 went from 66 and 55 ms to 71 and 43, and its median from 35 and 31 to 24 and 23.

## What is left: an overload that lasts

Runs of under two minutes flattered the cluster, as each began on a store that had been merged in the pause before it. They saturated at 7,900-9,000/s. Five runs of three minutes, one after another, went otherwise:

| Offered | Answered a second, in windows of 10 s | CPU ms a search |
| --- | --- | --- |
| 8,000 | All of it at first, and 6,300 by the end | 5.0 |
| 8,000 | 6,300-7,900 | 4.5 |
| 7,000 | All, with p99 under 190 ms, for 100 s; then 5,700-6,900 | 5.1 |
| 7,000 | From 5,600 down to 4,000 | 7.2 |
| 6,000 | 3,400-4,600 | 8.5 |

The shards' files grew from 20 GB to 24, past what their memory could cache, and were read from disk at up to 280 MB/s. The token files were on a memory file system, for want of disk, which made that worse. The likely cause
is the first change above: merges had lived on the cores that the kernel left idle, and on a full machine each gets only a quarter to a half of a core. Giving them the searches' priority is the next thing to try. Over one minute it
showed no gain on two shards, but that is too short to tell.

Under a lasting overload the gateways also refuse unequal shares, one of them ten times as many searches as another, since nothing draws their means together.

On a fresh load, with every file on a disk, 6,000/s for three minutes counted: p50 39 ms, p99 153, and 0.35% shed, at 4.9 ms of CPU a search. That is one run. On the same machines 2dc3b9e had a p99 of 198, 224 and 254 ms
at 4,000, 5,000 and 6,000/s, for 40 s each, and saturated at 6,250.
