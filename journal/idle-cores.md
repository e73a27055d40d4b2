# Idle cores beside a queue

## The problem

On 64 cores the stand-in saturated at 5,200 searches/s, but kept p99 under 200 ms only up to 3,000. The suspects were merges, the choice of replica,
hedges and shedding. A trace of each call showed something else. At 5,000/s a shard had 3.2 of its 8 cores idle, while its search threads spent 2.4
cores' worth of time runnable and waiting. A gather of 3.4 ms of CPU took 16 ms, after 11 in the queue.

These machines' kernel wakes threads on cores that are already busy, to keep few of the host's awake. Turns of 3 ms made that worse: a search that shared
a core outlasted its turn, was parked, and woke another thread on a busy core.
[An earlier entry](routing-and-queues.md#the-idle-third) had cleared the kernel's scheduler by timing only the network's threads, and had concluded that the idle third was not there.

## What was tried

One build switched between the options every 3 s, at 5,000/s on 20 million documents under full writes. Times are the gateway's, in ms, for the first of three.

| Option | Mean | p50 | p99 | Messages for each 100 gathers |
| --- | --- | --- | --- | --- |
| As it was | 72 | 64 | 190 | 36 |
| Search threads wake on the emptiest core | 51 | 46 | 146 | 28 |
| Applying and merging start there too, and no spare threads | 48 | 44 | 98 | 28 |
| **Turns of 8 ms as well** | 46 | 44 | 87 | 9 |

A thread is bound only until it runs. Binding it for good would fail where several shards share a machine, as under `tidemark up`.
