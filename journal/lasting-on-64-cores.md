# A rate that lasts on 64 cores

## The questions

[At 3,500 searches a second](sharing-64-cores.md#thirty-minutes-at-3500-a-second), shards paged after a quarter of an hour. A busy machine with 125 GB cannot show what a kernel evicts on one of 32 GB.

1. What fills a shard's machine, and what is evicted? One copy answers that: two shards of 8 cores, one with a log node beside it, a gateway and a machine for the load.
2. What is the highest rate that counts for 30 minutes, and how soon is p99 back after a node is killed at that rate? That takes all 64 cores, and a machine for the load.
3. One shard's host began to take 41-48% of its CPU. Does the rate depend on that one machine? That takes a second set.

## The machines

None had AVX-512: they were Zen 3, or Zen 4 with it hidden. So no figure here compares with [those on Zen 5](sharing-64-cores.md). The same code took 14.4 ms a search, against 8.2.
That moved the work to the [AVX2](keyword-without-avx-512.md) [paths](keyword-tail.md), which nobody had profiled.

## Paging

With 5a15351e, the shard beside a log node paged, and shed a third of 700 searches a second. The one by itself did not page. Part of that was our set-up: the log's disk was a loop device, which is cached twice.
[Steering evictions](staying-level.md) and [a smaller heap](a-smaller-heap.md) ended it. On 64 cores, shards then had 6.5-7.0 GB of heap, 19 GB of files, 3-4 GB unused and no major faults.

Trimming the log's loop device after the first run also gave the two shards of that one copy 7 GB more disk than such machines come with. We did not repeat that on 64 cores.

That first run did check its answers at 20 million: recall was 0.983-0.992, and no promise broke.

## Sharing the cores

Each row is one run of rising rates, 30-40 s each.

| Build | Shards | Gateways | p99, ms | Dense writes searchable, p99 | CPU ms a search |
| --- | --- | --- | --- | --- | --- |
| 4479f6a2 | Eight | Beside four shards | 123 at 2,000/s; 297 at 2,200 | 1.3 and 2.1 s | 14.4 |
| The same | Six | On two machines of their own | 110 at 2,200; missed at 2,500 | 0.7 and 2.0 s | 14.4 |
| 6e3ee1dc, guided | Six | With the log nodes, on three small machines | 120 at 2,700; 242 at 3,000 | 0.4 and 0.6 s | 12.1 |

**The fourth pair of shards lost here.** A gateway beside a busy shard encodes dense puts at a search's priority, so their writers fell behind before searches did.
The last row has the new sweep and the profile together; they were not timed apart on a cluster.

## Lasting

**Steps of 40 s flattered it.** At 2,700 a second, ten minutes shed 4%, with 3-14% of the shards' cores idle. Applying took 0.8 of each shard's 8 cores, and merging 0.5.

6f2ff2e7 then began 30 minutes at 2,300. One host took 41-48% of a shard's CPU, its partition shed 3%, and we stopped after two minutes.
A restart at 1,900 never reached its searches, since `bench` first delivers all 30 minutes of the interrupted run's writes. We gave those machines back.

The second set was mostly Zen 3, and there was time for one run, so we chose a rate with slack. [The manual](../docs/performance.md#the-full-workload-on-64-cores) has it.
Its build, 6f2ff2e7, lacks only three later fixes to veils. The manual's hard cases are of 4479f6a2, its losses of 6e3ee1dc, and its last two sections of 348f5f86.

## What is left

The keyword stage is 58% of a search here, and its sweep alone a sixth of a shard. 6,000 a second on 48 cores of shards needs about 5 ms a search. That takes AVX-512 and a keyword layout that reads less, which needs a new format.
