# Laying out 64 cores

## The problem

The goal is 6,000 searches/s on 64 cores. Prototypes of the three stages added up to under 4 ms a search at 20 million
documents, which would have left room. The first run on real machines held about 1,200 a second, at 17.5 ms each.
[performance.md](../docs/performance.md) has where it stands now.

## What we met, in order

All runs had 20 million documents and 30,000 writes/s per index. Each row is one or two runs, not three.

| Bottleneck | How we knew | What changed |
| --- | --- | --- |
| Past capacity, clients opened ever more connections, and TLS handshakes starved the barrier | Key exchange at the top of a gateway's profile; gateways marked down | HTTP/2, and handshakes on one low-priority thread |
| A slow replica fell off the log during the load, and its copy took twelve passes and 6 minutes | Its log | The log waits for a copy while it has room |
| Filters swept a column of every row, a third of the keyword stage | A shard's profile | Bitmaps of single values are kept |
| Huge pages were not in use | 3% of mapped bytes were huge | Files are written in whole 2 MiB pieces |
| Tiny segments: 9 cores for keyword writes | CPU by kind of work | An 80 ms beat and a higher fan-in: about 6.5 cores |
| A codebook was still being trained and moved minutes after the load | Dense cost 4-6 ms, then 3 | It trains sooner, and moves outpace a load |
| A merged dense segment was published before its copy of the fields | Shedding at 60% CPU; per-row look-ups in the profile | The copy comes first |
| The floor on running searches was itself a queue | 5 gateways x 128 at 2,300 a second is the 280 ms that we saw | A floor of 16 |

## Few large partitions, or more small ones

| Layout | Shards | Gateways | CPU per search | p99 under 200 ms at | Load |
| --- | --- | --- | --- | --- | --- |
| 4 partitions x 3 | 12 x 4 cores | 5 x 2 cores | 9.0-10.1 ms | About 2,000/s; shed 7-17% at 2,800 | 246-261 s |
| 2 partitions x 3 | 6 x 8 cores | 3 x 3 cores | 6.6-7.9 ms | 3,000/s; 3,300 in two runs of three | About 370 s |

The second wins on searches. Top-k work grows more slowly than the partition, there are half as many calls, and eight
threads share a queue better than four. It also helps that machines differ: in the first layout one partition happened
to have three that were a quarter slower, and it was saturated while the others were 30% idle. It loses on loading,
which one keyword thread for each partition limits. Its slower replicas were still applying the load two minutes after
the fastest had finished, and a run started then sent every search to one replica.

Keyword commits are now applied on several threads, which took a load from about 350 s to 200.

The layouts ran on different machines, so part of the gap may be the machines'.

## The disks decide

The workload's deletes often pick a document that is already gone, so 30 minutes take the corpus from 20 to about 24.5
million. Half of that is 22 GiB, and a machine had 24. So we tried three partitions, on the same 64 cores:

| Layout | Machines | Seen |
| --- | --- | --- |
| 2 x 3 | Six shards of 8 cores; three of 5-6 cores, each a log node and a gateway | The second three use 9 of their 16 cores. Writes acknowledged in 55-100 ms |
| 3 x 3 | A shard on all nine, beside the log nodes and gateways | No idle machines, but writes acknowledged in 150-300 ms, and a search p99 near 150 ms well below capacity |

Sharing was a mistake here. The 5-core machines had 20 GB for 12 GB of files, the log and the merges' output, and paged.
A machine with every core busy also stalls now and then, which a replica can hide and a gateway cannot. And a gather
cost little less in a third of the corpus than in a half. The plan for the last run was therefore 2 x 3, with the dense
index on a second disk. We lost the machines before it, so the final code has not run on 64 cores.

The machines differed more than we had thought: 1.7 to 3.6 million reads a second for each core, in a small test of memory
with all cores busy. The slowest was in the partition that shed at 6,000/s, while the other two partitions were about
two thirds busy. Routing evens out a partition's own replicas, but nothing places replicas by speed.

## Wrong guesses

- **That replicas were dropping out of the rotation for being a beat behind.** We quadrupled the tolerance, from 75 to
  300 ms, and alternated the two at 2,800/s. It answered 2,070 and 2,210 a second, against 2,510 and 2,280 before.
  The slow partition was the cause then. With that gone, [the tolerance did matter](routing-and-queues.md).
- **That the cores were ours.** Between these machines, traffic passes through a tunnel that runs on the same cores. It
  took about 12 of the 64: 0.45 on a shard, 0.7 on a log node, 0.9 on a gateway.
- **That a kernel's time alone carries over.** The keyword executor takes 0.6 ms on a 5-million partition with all cores
  running it, and about 1 ms among filters, writes and merges.
- **That more replicas are the way to 6,000.** Each copy repeats all the indexing, about 4 cores of it.

[Shipping words or segments](shipping-words.md) to replicas has a page of its own.

## What is left

At `fca060e`, a busy shard spent 20% of its time in the keyword executor, 9% screening dense rows, and 5-10% in the
kernel, clearing pages for merges' output. Nothing else was over 2%. Network threads and tunnels were a quarter of the
cluster. Both kernels and the links' pace have been improved since, but measured only on one machine.

There, one copy on two 7-core shards held 2,250 searches/s and saturated near 3,200. Two things stood out. A keyword burst
still sheds searches at half of that load; the cap on applying, 15% of the cores, is too high to bind, and a cap relative
to the lane's own usual work is untried. And near capacity, searches were shed in windows whose slowest answer took
under 200 ms, so admission may still be too eager.
