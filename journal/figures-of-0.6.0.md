# The figures of 0.6.0

The benchmark's verdict on both long runs was that they do not count, for [six flags](six-flags.md) that were its own.

## The full workload on 64 cores

20 million real documents and 30,000 writes/s into each index, with keys, TLS and HTTP/2, from a plain release build of 0.6.0 before its last fixes. Every machine is a Zen 5 with AVX-512. Six of 8 cores and 32 GiB hold three copies of two partitions.
Three more, of 5, 5 and 6 cores, each run a log node and a gateway. The load comes from two others. A round trip takes 2-3 ms, and traffic passes through a tunnel on the same cores.
The cluster of 116 cores has ten such shards, three gateways of 8 cores and three log nodes of 4. Each ran once.

```sh
export TIDEMARK_OPINIONS=FOLDER
tidemark bench load --seed 606 --near-duplicates 50000
tidemark bench run --searches 5000 --seconds 1800 --warm-up 60 --checks 80
```

| 30 minutes | 64 cores, 5,000 a second | 116 cores, 6,000 a second |
| --- | --- | --- |
| p50 and p99, ms | 40 and 116 | 27 and 64 |
| Missed | 724 of 9 million | None of 10.8 million |
| Windows of 10 s whose p99 missed 200 ms | 3 of 180 | None |
| Writes acknowledged, p99 in ms | 180-291 | 113-133 |
| Writes searchable | 332-369 | 216-239 |
| Keyword lists, against brute force | Exact | Exact |
| Dense recall@100 | 0.980-0.984 | 0.984-0.985 |
| Top 10 overlap | 0.989 | 0.980 |
| CPU ms a search | 6.4: keyword 3.3, dense 1.8, gateway 0.7, the rest 0.6 | 6.8 |
| CPU µs a write, with all copies, gateway and log | 98 | 152 |
| Bytes a document on disk, and that can't be paged out | 1,750 and 600 | 1,720 and 640 |

Just after its load, the 64 cores answered 6,000 a second for 20 s with a p99 of 156 ms, and 6,560 at most. That does not last: another such cluster, with a profile-guided build, shed 8% of 6,000 a second over eight minutes.
[The journal](where-the-time-goes.md) shows where the time goes, and the hardware's limit.

## Beside 0.5.0

One partition of ten million real documents on 8 Zen 3 cores without AVX-512, under 15,000 writes/s an index and 500 to 1,400 searches/s, 20 s at each rate. Plain release builds ran three times each in turn, on a quiet machine.

| | 0.5.0 | 0.6.0 before its last fixes | Ratio of medians |
| --- | --- | --- | --- |
| CPU ms a search | 5.12, 5.41, 5.74 | 4.52, 4.75, 4.70 | 0.87 |
| CPU µs a write | 53, 55, 49 | 45, 39, 41 | 0.77 |
| p99 at 1,100 a second, ms | 89, 103, 119 | 52, 47, 50 | 0.49 |
| p99 at 1,400 | Missed, missed, 222 | 47, 56, 121 | |
| Bytes a document on disk | 1,730 | 1,500 | 0.86 |

## Hard cases

Each case ran once, on the 64 cores above at 3,000 searches a second, which is 60% of the rate that they hold. The first six had three zones and a profile-guided build. The aims are a p99 under 200 ms in every 10 s, and under 0.1% missed.

| Case | Missed | Worst p99 in 10 s, ms | Notes |
| --- | --- | --- | --- |
| Fresh load | None | 71 | Timed from about 50 s after the load |
| Slow machine | None | 69 | |
| Loss of a shard | **0.8%** of that minute | Missed | It served again 18 s after its start. One of its two peers was on a host that took over a quarter of its cores |
| Empty disk | **4.5%** of that minute | Missed | The same peers. It took 450 s to fill, and searches were shed throughout |
| Zone | **Up to 45%** | Missed | It came while that shard was filling, which left a partition one copy. With two again, none was missed and p99 was 92 |
| Flood | **2.7%** of the usual key's | Missed | The keys had equal [shares](../docs/security.md#shares), and the usual one wanted over half of the capacity |
| Burst | None | 100 | |
| Skew with doomed searches | None | 71 | |
| Dump | **25%** | Missed | Searches that aim at the dump stay dear after the fleet has caught up |
| Mass seal | **58%** | Missed | It ran on the dump's data, and shed as much before anything was sealed |

Brute force checked 211 answers from the first five cases, the dump and the mass seal, and found no sealed hit or wrong score. But **in the mass seal, unfiltered dense recall@100 was 0.67,** over seven searches. Elsewhere it was 0.98 or more.
Drift and Overload have not been run on this version.
