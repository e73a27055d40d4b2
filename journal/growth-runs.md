# Runs on many machines

The first runs were on one-core machines, and [growth.md](growth.md) has what they taught. [Two-core machines](#two-core-machines) came next, and then [400 million documents](400-million.md).

The machines were AMD EPYC virtual machines with 4 GiB for each core, whose speeds differ by up to two times. Their
traffic passes through a tunnel on the same cores. Shards had **one core**, log nodes two, and most gateways two. Keys
and TLS were on. The workload is that of [benchmarking.md](../docs/benchmarking.md#on-many-machines), at commit `6bbac65`
unless another is named. Each figure is one short run, so none counts by that page's rules.

## Forming and filling

| What | Result |
| --- | --- |
| 203 empty nodes, from their start until all are ready (`9516570`) | 2.4 s |
| 579 empty nodes join those 203 | All 782 were on the map at the first look, at most 50 s later |
| 563 of them copy 1.8 GB each from 184 replicas and from each other, with no other load | All ready within 87 s |
| 98 replicas are emptied at once, under 30,000 writes/s per index and 300 searches/s (`fca060e`) | 35 were ready after 100 s, and all within 4 minutes, of which the load ran for 130 s. The log nodes sent no more than before, 10-24 MB/s each |

In that last run, eight partitions were left with two one-core replicas, and 30-60% of the searches were shed until the load
ended. A new cluster of more than 203 nodes has been formed only in [simulation](../docs/testing.md): 1,001 nodes in 2.5 s.

## Searches

203 nodes with 226 cores: 7 log nodes, 12 gateways, and 184 shards in 24 partitions. 20 million documents and 30,000
writes/s per index. Shards ran `fca060e`, and gateways had the change of `86deda6`.

```sh
tidemark bench run --part $I/5 --searches 500,1000,1500,2000,2500 --seconds 10 --warm-up 8 --writers 15 …
```

| Searches/s | p50, p99 (ms) | Shed |
| --- | --- | --- |
| 500 | 43, 112 | 0.02% |
| 1,000 | 58, 155 | 0.07% |
| 1,500 | 81, over 200 | 1.7% |
| 2,500 | 109, over 200 | 12% |

That is 4.4 searches/s for each core, **under a tenth of what 64 cores reach in large machines**. The aim was 70%. A
search costs 21 ms over 24 partitions, about three times its cost over two, and each of the eight copies repeats the
writes. The same run was made on 782 nodes, but access to the machines ended before its records were fetched. **There is
no figure for searches or faults on more than 203 nodes.**

## The size of the corpus

Partitions held 830,000 documents each. No answer that was compared with brute force was wrong, and dense recall was at least 0.978.

| Documents | Partitions, shards | Writes/s per index | Searches/s | p50, p99 (ms) | Shards' stages, CPU per search | Disk per document |
| --- | --- | --- | --- | --- | --- | --- |
| 5 million | 6, 19 | 7,500 | 100 | 26, 110 | 8.4 ms | 1,880 B |
| 20 million (`fca060e`) | 24, 184 | 30,000 | 1,000 | 58, 155 | 18.2 ms | 2,030 B |
| 80 million | 96, 162 | 30,000 | 100 | 47, 109 | 88.4 ms | 1,930 B |

CPU is the mean over each whole run, higher rates included. Sixteen times the corpus costs 10.6 times as much, but the
step from 20 to 80 million costs 4.9 times, for four times the documents. At 300 searches/s, the first cluster shed 2% and the last 15%.

At 80 million, `bench` reported 201 answers as missing an acknowledged delete. Every one compares times from the two load
generators whose clocks were furthest apart: about 70 ms, where it allows 50. Within any one generator there is none.

**A fan-out of 128 has not been shown to keep p99 under 200 ms.** The widest on separate machines is the 96 above. With all
128 shards on 12 busy cores of one machine (`f41dc0c`, 500,000 documents), answers were right, but p50 was 200-280 ms and a quarter were shed.

## Writes

| Log nodes | Traffic into each of the three indexes, all at once | Result |
| --- | --- | --- |
| 3 | A bulk load, for 50 s | 64,000 puts/s |
| 7 | A bulk load of 80 million documents, for 438 s | 183,000 puts/s |
| 7 | `--writes 150000`, for 70 s | No backlog grew. Acknowledged, p50 and p99: keyword 0.57 and 1.8 s, dense 0.25 and 0.52 s, token 0.72 and 2.9 s |

In a bulk load, each log node takes in about 105 MB/s and uses both its cores, two thirds of that outside Tidemark.

## Faults

On those 203 nodes and builds, at 800 searches/s and 30,000 writes/s per index, `tidemark check --shared` judged 2,510 answers and found
no violation. Each fault came on top of the last.

| Fault | Searches | Writes |
| --- | --- | --- |
| 10 shards (5%) lose power | p99 stayed under 200 ms in every second | No pause |
| The keyword leader loses power | p99 was over 200 ms for one second | Keyword paused for 1.2 s |
| 12 shards and a gateway are cut off | The same | No pause |
| The cut heals, and the 11 lost nodes start again | p99 was over 200 ms for 6 s, and for 2 more a little later; 1.5% were shed in 10 s | Acknowledged in up to 1.3 s (p99) |

## Two-core machines

Version 0.1.0 answered 36,000 searches/s with a p99 of 163 ms, in one short run on 379 machines with 768 cores: 5 log nodes, 54 gateways, and 320 two-core shards in ten
partitions. That is 47 for each core, and the aim for the next version was 100.

The runs below had 48 virtual machines with 102 cores, in ten partitions of four replicas, and the same workload. [The next section](#the-48-machines) describes them. The load, the cut of
two shards and the first round of faults were at `060a9fd`, with five gateways. The rest were at `255d95b`, with eight. **It holds 29 searches/s for each core.**

Version 0.1.0 was then loaded on the same machines, in 213 s, with eight gateways. In steps of 30 s it shed 4% at 2,400 searches/s, the lowest rate tried, and answered 2,650/s at most. So it holds under 24 for each core here,
and its 47 belongs to the larger cluster. The hosts took more during that run: 5% of the shards' CPU and 12% of the small gateways', against 1% and 2%. The last row below is a mean over those overloaded steps.

| CPU µs a search | Dense | Keyword | Token | Fetch | Shards' rest | Gateway |
| --- | --- | --- | --- | --- | --- | --- |
| Two partitions on 8-core shards, at 4,000-8,000/s | 1,472 | 1,644 | 246 | 77 | 380 | 462 |
| Ten on two-core shards, at 3,000/s | 3,819 | 3,447 | 431 | 226 | 1,184 | 743 |
| The same on 0.1.0 | 4,029 | 4,767 | 606 | 159 | 1,764 | 871 |

- **A fifth of the documents costs nearly half as much.** No one function explains it: the keyword kernels are 18% of the search threads' time, the dense screen 11%, scoring dense rows 7% and allocation 7%.
  A small partition still scores 100 dense candidates and follows 24, of which about ten are wanted. Recall was 0.987, so there is some to spend.
- **Writes take a fifth of each shard** before any search: 42 µs a copy, against an aim of 20. Applying is 12, merges 15, checkpoints 3, and the network and the rest 12.
- **The slowest partition sets the limit.** At saturation its replicas were about 10% idle, one of them with a fifth of its time taken by the host, and the others' 20-40%.
- **Five two-core gateways were too few.** They answered 3,800/s at most, with a median of 250-400 ms. With three more on the log nodes' idle cores it was 4,600/s and 130 ms.
- **Memory that can't be paged out misses the aim of 500 B a document.** It was 690 after the load and an overload, 520-540 after a restart, and 580 five minutes later. Our guess was that the kernel
  fills the allocator's freed pieces with huge pages again, but turning those off saved only about 6%.
- **A turn was measured by the wall clock**, so on two cores a cheap search that lost its core for 3 ms was parked among the slow ones. A temporary build at 4,200/s switched every 10 s to counting the job's own CPU time. It then shed
  11-1,659 searches in a window, against 1,001-3,422, and the slowest took 412-672 ms, against 725-1,434. That is `254f5a3`, which came after every other figure here.

Both rounds of faults ran at 2,500 searches/s, and `tidemark check --shared` found no violation in 5,440 and 5,615 answers. The aim is that p99 is back under 200 ms within 5 s. **The return failed it both times.**

| Seconds with p99 over 200 ms | Five gateways | Eight |
| --- | --- | --- |
| Two shards are killed | None for 15 s, then 4 | None |
| The keyword leader is killed | 1, and one more 12 s later | None |
| Three shards and a gateway are cut off | 4 of the first 5, and 3 later | None |
| All return | The first 6, and 4 more within 20 s | 4 of the first 5, and 3 more within 14 s |
| Ten shards are emptied | 65 of 80 | 129 of 130 |

An emptied shard copied at 30-60 MB/s, and the log nodes sent no more than before. In the first round the load ended after 80 s; eight were ready after 100-114 s, and two were not after 146. In the second, five were ready after
119-132 s, and the rest not when the run ended at 134. A shard that is restarted in the middle of a copy begins it again.

During both cuts, some searches with a staleness limit of 5 s were refused (1,845 and 682), though the benchmark's own writes lagged by under 4 s. So it judged those refusals needless. Those that we read name a document
that had been missing for 5 s. It may be one that `check` was writing through the gateway that was cut off, but that was not confirmed.

## The 48 machines

The largest cluster that 0.2.0 has run on is 48 AMD EPYC virtual machines with 102 cores: three log nodes of four cores, each with a gateway
beside it, five more gateways of two cores, and 40 two-core shards in ten partitions. Keys and TLS were on, and the hosts took up to a sixth of some machines' CPU.
Each figure is one run of the stand-in, with 20 million documents and 30,000 writes/s into each index.

    tidemark bench run --searches 3000 --seconds 180 --checks 20

| What | Result |
| --- | --- |
| Forming the cluster; loading it | 2.2 s; 167 s, or 120,000 puts/s into each index |
| Searches | 3,000/s, or 29 for each core, with a p50 of 67 ms and a p99 of 154. It answers 4,600/s at most |
| CPU for a search | 9.8 ms: dense 3.8, keyword 3.4, the shards' other work 1.8, the gateway 0.7 |
| A gateway's packets for a search, beyond those of the writes | 8.7 |
| CPU for a write to one index, on one replica | 42 µs, of which merges take 15 |
| Memory that can't be paged out | 580 B a document, and 690 on shards that have run since a bulk load. [Cards](../docs/internals/cards.md) add 64 B, up to 64 dimensions, and the [table of cells](../docs/internals/cell-table.md) 200-250 B at 64 |
| Two shards are cut off for 40 s, at 1,800 searches/s | Both are current 6 s after their return, and copy nothing. p99 is 115 ms |
| At 2,500/s: two shards are killed, then the keyword leader, and then three shards and a gateway are cut off | p99 is under 200 ms in every second. Keyword writes pause for 1.4 s, and some searches with a staleness limit of 5 s are refused during the cut |
| All seven return at once | All are current within 15 s. p99 is over 200 ms in seven of those seconds |
| At 2,500/s, one replica of each partition is emptied | Each copies 4.5 GB from a peer, which takes two minutes or more. **The other three can't carry that rate**, and a fifth of the searches are shed |

## Full-length filings

These are from one busy machine, at `f41dc0c`. The opinions are 2,000 from US courts, by way of CourtListener, with a mean of
15 kB and 2,400 words. Nearly half were cut at 20,000 characters, so whole ones are larger.

| For each filing | | How |
| --- | --- | --- |
| Keyword index on disk | 13.4 kB | `tidemark import` of the opinions, ten times over |
| Keyword put in the log | 6.1 kB | The same |
| Token vectors of the default [model](../docs/models.md) | 727 | Distinct word pieces in an opinion, by its tokenizer |
| A keyword write, on one shard | 0.28 ms, 7.5 times a short one | `--median-words 2000`, 160,000 documents |
| The keyword stage of a search | 0.51 ms, 2.3 times that of short ones | The same; 0.33 ms at 40,000 |
