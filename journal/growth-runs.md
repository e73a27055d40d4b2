# Runs on one-core machines

These were the first runs on many machines. [growth.md](growth.md) has what they taught.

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
