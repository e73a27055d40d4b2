# Speed figures of d65d08c

The performance page as it stood halfway between 2dc3b9e and the [second round](legal-searches-on-64-cores.md#the-second-round). Its top-10 overlap of 0.93
under a dump was a fault of the checker, which broke ties in another order than the product.

All figures use the workloads and checks of [benchmarking.md](../docs/benchmarking.md), on AMD EPYC virtual machines with AVX-512. They are of
build `d65d08c`, made without whole-program optimisation, unless a section names another. "0.1.0" is `2dc3b9e`.

**The goal of 6,000 searches/s on 64 cores is not met on either workload.** Real text costs a third of what it does on 0.1.0.
The stand-in costs about a fifth more, and its highest rate is lower.

## The full workload on 64 cores

20 million documents and 30,000 writes/s into each index, with keys, TLS and HTTP/2. There are 2 x 3 shards of 8 cores, and three machines of
5-6 cores that each run a log node and a gateway. The load comes from other machines. Each core has 4 GiB, a round trip takes 3 ms, and traffic
passes through a tunnel on the same cores. Machines differ in speed by up to two times, so each workload ran both builds on one set. Each row is one run.

```sh
export TIDEMARK_OPINIONS=FOLDER    # for real text
tidemark bench load
tidemark bench run --searches 1100 --seconds 180 --warm-up 6 --checks 20
```

| Workload | Searches/s | For | p50, p99 (ms) | Shed | Writes' p99: acknowledged, searchable (ms) | Counts |
| --- | --- | --- | --- | --- | --- | --- |
| Real text | **1,100** | 3 min | 40, 168 | 0.01% | 88, 287 | **Yes** |
| | 1,400 | 3 min | 46, 553 | 0.7% | 90, 487 | No |
| | 2,400; 6,000 | 20 s each | 154, missed | 7%; 62%. It answers about 2,250 | 151, 1,712 | No |
| Real text, 0.1.0 | 600 | 20 s | 79, 963 | 0.5%. It answers about 600 at any higher rate | 152, 508 | No |
| Stand-in | **3,000** | 3 min | 39, 155 | 0.06% | 111, 377 | **Yes** |
| | 4,000 | 3 min | 54, 295 | 0.6% | 79, 385 | No |
| | 6,000 | 20 s | 131, missed | 12%. It answers about 5,200 | 93, 762 | No |
| Stand-in, 0.1.0 | 5,000 | 30 s | 49, 137 | 0 | 86, 319 | Too short |
| | 8,000 | 30 s | 117, missed | 15%. It answers about 6,700 | 145, 741 | No |

In this version's runs no promise was broken, and every keyword top 100 was exact. In those of three minutes, dense recall@100 was 0.97 or more for
each kind of search, and 0.93 in the worst 10 s, which has only a few samples. One short run had 0.92 over eight searches for freshly written filings.

| Cost under load | Real text | On 0.1.0 | Stand-in | On 0.1.0 |
| --- | --- | --- | --- | --- |
| CPU ms a search | 15.6-17.0 | 47.5 | 5.9-6.9 | 5.2 |
| Of that: keyword and statistics, dense, token | 8.2, 5.0, 0.3 | 21.8, 21.9, 0.3 | 2.7, 2.3, 0.3 | 2.1, 1.9, 0.3 |
| CPU µs a write, with three copies, gateway and log | 116-125 | 143 | 107-135 | 148 |
| Disk, bytes a document a copy | 1,740 | 1,590 ‡ | 1,940 | 1,710 ‡ |
| Memory that can't be paged out, bytes a document | 650 | 300 | 600 | 350 |
| Loading, s | 262 | 492 | 209 | 179, with two loaders |

‡ Before the garbage of a long run had built up.

## Each kind of search

CPU ms in statistics and the three stages, over both partitions of an idle cluster, from `tidemark bench kinds`. On one 8-core machine the two builds
took turns three times, with 4 million documents and a seed that nothing was tuned on.

| Real text | 20 million | On 0.1.0 | 4 million | On 0.1.0 |
| --- | --- | --- | --- | --- |
| Plain words | 9.8 | Not settled | 6.8, 4.8, 5.7 | 17.7, 5.8, 6.4 |
| A pasted paragraph | 29.3 | 52.3 | 11.3, 9.8, 11.7 | 14.2, 13.5, 15.9 |
| Connectors and roots | 18.2 | 142.1 | 6.7, 6.0, 6.7 | 31.8, 29.6, 34.3 |
| Phrases among words | 6.0 | 16.9 | 2.1, 1.9, 2.1 | 3.9, 3.6, 4.3 |
| A citation | 3.9 | 15.0 | 1.7, 1.7, 1.8 | 4.1, 4.3, 5.0 |
| A quoted passage | 2.3 | 14.8 | 0.9, 1.1, 1.1 | 3.1, 3.1, 3.6 |
| **The mix** | **11.2** | **35.6** | **4.4, 4.7, 5.5** | **9.2, 9.2, 10.5** |

Roots of two or three letters take about 300 ms on a partition of 10 million, and a quotation of only the commonest words 30 ms.

Counting the 7.6 million filings with `court` among 20 million takes 140-145 ms through `curl`, after its handshake. With a facet it takes
150 ms, and a sorted page 310 ms.

## Hard cases on 64 cores

| Case | Result |
| --- | --- |
| The three minutes after a bulk load, real text at 1,200/s | 1.9% shed, all in the first 20 s |
| The two minutes after it, the stand-in at 5,000/s | 59% shed while dense rows move. For 40 s it answers under 400 a second, and writes take up to 9 s to be searchable |
| A shard is killed and started 25 s later, real text at 1,000/s | p99 at most 136 ms in each 10 s, and 2 of 80,296 searches fail. It is ready 13 s after its start |
| Dump and Doomed together, real text at 800/s (`f547962`) | Recall 0.97 or more in each 10 s, and no needless refusal. The top 10 overlaps the exact one by 0.93. p99 is 889 ms, and 0.9% are missed. The other indexes' write p99 does not rise |

## The stand-in on one machine

`5c550a6` and 0.1.0 took turns on a 32-core machine that ran nothing else, each run with a new seed and with whole-program optimisation.

    taskset -c 0-15 benchmarks/one-machine.sh 1000000 3750 1000 60 --warm-up 80 --burst keyword --seed $RANDOM

| Runs 1, 2, 3 | This version | 0.1.0 | Change in the median |
| --- | --- | --- | --- |
| CPU ms a search | 4.99, 3.99, 4.44 | 3.62, 3.91, 3.82 | +16% |
| Of that, dense | 2.31, 2.02, 2.31 | 1.52, 1.55, 1.51 | +52% |
| Of that, keyword | 1.20, 1.05, 1.11 | 0.81, 0.88, 0.87 | +27% |
| p50, ms | 17.8, 16.0, 17.4 | 25.7, 26.1, 25.9 | -33% |
| p99, ms | 37, 33, 35 | 38, 39, 38 | -8% |
| CPU µs a write | 133, 155, 169 | 124, 136, 131 | +18% |
| Keyword write acknowledged before the burst, p99 ms | 50, 49, 50 | 29, 30, 29 | +69% |

No search was missed and no checked answer was wrong. In the burst, the other indexes' write p99 rose by under 4 ms in both.

## Beside other engines

This version has not been timed beside them on a quiet machine. [benchmarks/peers](../benchmarks/peers/README.md) has the method, and
[the journal](earlier-figures.md#beside-other-engines) the last full run, in which a search of the stand-in cost 1/3.8 of the best peer's CPU.
