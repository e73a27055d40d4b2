# Where a search waits

## The problem

On 64 cores, searches were shed while a third of the cores looked idle, and 134 cores still shed 2.5% at 6,000/s. The
suspect was the kernel's scheduler, because the network's threads waited for a core for longer than they ran.

Timing each step at the gateway (`search_step_seconds`) cleared it. Those waits were 0.1-0.2 ms each. Fetching, which
runs on the same threads, took 5-7 ms at every load. Only gathering grew, from 12 ms at 2,000/s to 58 ms at 4,000.

Unless they say otherwise, figures are from 20 million documents in 2 partitions of three 8-core replicas. To compare
options, a temporary build switched between them every 10 s inside one run, since the machines' speed drifts.

## Repeated calls

A replica that was 75-150 ms behind its peers left the rotation, and all its calls in flight were then repeated
elsewhere, outside the hedge budget, although it had the commits to answer them. Near capacity there were 13-16 exits
and 490-570 repeated calls a second. A call is now repeated only once it is late by the *other* replica's standard
(1f8ee65), and a replica may trail by 150-300 ms (44438c6).

## Choosing a replica

Six or seven windows each, at 4,500/s, which was about capacity:

| Gathers go to | May trail by | Mean gather, ms | Exits a second | Shed a second |
| --- | --- | --- | --- | --- |
| The wave's replica, drawn by weight (a838651) | 300 ms | 26, 27, 34, 53, 59, 61, 63 | 2-9 | 0, 0, 0, 158, 178, 243, 352 |
| The least busy | 150 ms | 25, 30, 49, 59, 63, 76 | 3-13 | 0, 67, 194, 270, 719, 1,203 |
| The least busy | 300 ms | 24, 24, 33, 36, 54, 56 | 1-6 | 0, 0, 6, 72, 300, 574 |

The tolerance matters most. Choosing for each call cuts the latency by a quarter, and lets a machine of twice the speed
take twice the calls, but it sheds no less once every replica is full. With it, the machine that we watched was 88-91% busy
in windows whose p99 was under 200 ms.

The idlest replica may be idle because it lags, so having a session's commits comes before being idle (ca361a8). One run
before that change had 700 late statistics calls a second. It also had shards with a single network thread, and we did
not separate the two.

## Bursts

In a keyword burst, the fastest machine kept up with the log and the other two did not. They left the rotation, and two
thirds of the searches were shed while they stood nearly idle. While a partition is crowded, its replicas may now trail
by 3 s. That cut exits from 19 to 3-5 a second, and exposed the next cost: a search pinned that far back scored every row
of the segments born since, and was 2.4 times dearer until those were skipped (a612fcb).

## Packets

With 3 partitions at 6,000/s, network threads and the tunnels beneath them took about 16 of the 64 cores.

| A search link writes at most every | Packets out of a shard a second | Its network and tunnel, cores | Statistics + fetch, ms |
| --- | --- | --- | --- |
| 1.5 ms | 2,650 | 0.91 | 12 + 10 |
| 4 ms | 1,400-1,470 | 0.69-0.78 | 14-16 + 12-14 |
| 6 ms | 1,120 | 0.79 | 16-17 + 14-16 |

The choice is 3 ms. Most of what is left is the 13-16 MB/s of writes that each shard takes in.

## Tried or weighed, and left

| Option | Verdict |
| --- | --- |
| One or two network threads instead of one a core | On different machines, about a quarter less CPU in those threads, or 2% of the cluster. But look-ups run on them, and one that waits for a page or a lock would stall the node |
| Waves every 20 ms instead of 12 | 4 ms more latency; no gain showed through the noise |
| Returning hits with the gather, to save a round | Not built. By arithmetic, fetching four times the documents costs shards what the packets do |
| Whole-program optimisation in one unit | One pair side by side at 700,000 documents: the three stages 1.39 ms against 1.44. The build takes over five minutes |
| Starting every slow search again on the heavy lane | It throws away 20 ms each time. A quarter of the threads may now carry on. Not timed apart |

## The idle third

Part of it was the replicas out of the rotation, and part the partitions on faster machines: the slowest partition sets
the rate. The rest is not there. The cores seem to be hyperthreads, as the same gather costs about 1.3 ms on a machine
that is two thirds busy and 1.8 ms on a full one. A full machine also loses 2-6% of its time to its host.
