# Beside the scans: snippets, buffers, waves and busy cores

Outside its two scans a search cost the shards 1.1 ms and the gateway 0.7, against budgets of 0.6 and 0.55. Shards are the limit. [The guard](a-trusting-guard.md) has its own entry.
With it, these changes take about 0.3 ms off the shards and add about 0.1 to the gateway, so **both budgets are missed.** The rooflines are about 0.2 and 0.14.

Each comparison is of two clusters side by side, from one program with a switch and no LTO, on a Zen 3 without AVX-512. The machine had four to thirteen times more work than cores, and often over half of the searches were shed.
So there are no latencies here, and only large differences mean anything.

## Snippets at the gateway

Half of the searches want snippets, and each needed a third round. Now early hits bring their packed texts, and the gateway makes the snippets that it shows.
With 40,000 real documents, by the nodes' own meters, in µs a search:

| | 1,000/s offered | 500/s | 500/s |
| --- | --- | --- | --- |
| Shards' fetching, before and after | 278; 157 | 464; 308 | 405; 257 |
| Gateway | 711; 853 | 1,689; 1,551 | 1,028; 1,167 |

Texts of over 4 KiB, passages and queries of over 160 words stay with the shards, where slow work takes turns. A page of long filings pays for looking its early hits up twice; that was not timed.
A search that has its wave to itself fetches as before.

## Reusing buffers

A gather makes about 1,000 allocations on each shard. The allocator's stacks served the 770 of up to 512 bytes. But 190 were of 512 bytes to 16 KiB, from all over both stages, and each took a cold block from mimalloc.
Pools in the stages would have touched dozens of places, so the stacks now go up to 10 KiB, in mimalloc's own sizes. Shares of the search threads' samples, with a million documents under writes:

| % | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Mimalloc and the stacks, before | 3.2 | 2.7 | 2.8 |
| **After** | 2.2 | 1.7 | 2.0 |

That is about 50 µs a search. Some of those misses may only have moved to the code that uses the block, which we could not see. A thread may keep 1 MB, where it kept 270 kB.

## Left alone

| Idea | Why |
| --- | --- |
| Waves 15 ms apart | One pair of runs at 500/s gave the gateway 973 and 985 µs, and the shards' other work 308 and 383. Starved processes batch by accident, so that proves little. But a prototype had no clear gain at 2,000/s either, the pace already doubles under a queue, and it costs 10 ms at the median |
| Metering by the wall clock | Reading the clocks was about 1% of the search threads. Joining a gather and its hits saved two readings. The wall clock would count the time that a search is parked |
| Parsing once | The second parse is what proves that `understood` means the same |
| Statistics and filters | Their time is cache misses in the undo log and in each segment's terms, with no one place over 1.2% |

## Why shards shed with 70% of their cores in use

**This is not settled, and nothing was changed for it.** It needs machines whose cores are the shards' own.

A gateway sheds only when *every* replica that takes the worst partition's searches has 35-90 ms of work queued. So that partition's cores can be idle only if its threads sleep, share a core, or a replica is out of the rotation.
We overloaded one shard on four cores that other programs used too, and looked at its threads 300-400 times in each of four windows of 7 s:

| Its meter | Cores for which it had a runnable thread | Cores that had one of its threads |
| --- | --- | --- |
| 21-29% | 98-100% | 90-97% |

So it did not sleep on locks or wait for work. A meter counts only the time that the process is given, and the queue grows by the clock. On the earlier clusters, hosts took [up to 40%](sharing-64-cores.md) of a machine, tunnels took more, and one partition's
shards were 11-20% idle beside the other's queue. Those would explain 70%, and no rule for shedding can win them back. Several replicas of a partition were not run. [`benchmarks/cores.py`](../benchmarks/cores.py) tells these causes apart on a real machine.
