# 0.2.0 against 0.1.0

The machines and methods are those of [performance.md](../docs/performance.md). 0.2.0 is build `255d95b`, and 0.1.0 is `2dc3b9e`.

## The full workload on 64 cores

| Workload | Searches/s | For | p50, p99 (ms) | Shed | Writes' p99: acknowledged, searchable (ms) | Counts |
| --- | --- | --- | --- | --- | --- | --- |
| Real text, `67d78c6` | 6,000 | 30 s | 95, missed | It answers 4,500 | 110, 1,090 | No |
| Real text, 0.1.0, on other machines | 600 | 20 s | 79, 963 | It answers about 600 | 152, 508 | No |
| Stand-in, 0.1.0, on the same machines | 4,000; 5,000; 6,000 | 40 s each | 64, 198; 75, 224; 87, 254 | It answers about 6,250 | 164-408 acknowledged | No |

| Cost under load | Real text | On 0.1.0 | Stand-in | On 0.1.0 |
| --- | --- | --- | --- | --- |
| CPU ms a search | 7.7-9.1 | 47.5 | 4.7-4.9 | 5.2 |
| Of that: keyword and statistics, dense, token | 4.2, 2.4, 0.2 | 21.8, 21.9, 0.3 | 1.9, 1.7, 0.3 | 2.2, 1.8, 0.3 |
| CPU µs a write, with three copies, gateway and log | 105-113 | 143 | 104-111 | 158 |
| Of that, on one copy | 23-25 | | 26 | |
| Disk, bytes a document a copy | 1,840 | 1,590 | 1,860-1,930 | 1,710 |
| Memory that can't be paged out, bytes a document | 400-460 | 300 | 410-440 | 350 |
| Loading, s | 221; 280 | 492 | 171; 196; 160 with two loaders | 179 with two |

The disk figures of 0.1.0 are from before a long run's garbage had built up.

## Each kind of search

CPU ms in statistics and the three stages. The two builds took turns on one 8-core machine.

| Real text | Runs 1, 2, 3 | On 0.1.0 | Ratio of the medians |
| --- | --- | --- | --- |
| Plain words | 2.6, 3.1, 2.8 | 6.1, 6.5, 7.1 | 1/2.3 |
| A pasted paragraph | 6.7, 8.0, 7.9 | 15.1, 14.8, 15.1 | 1/1.9 |
| Connectors and roots | 3.2, 3.6, 3.5 | 28.9, 31.0, 32.1 | 1/8.9 |
| Phrases among words | 1.3, 1.4, 1.4 | 3.9, 3.9, 4.5 | 1/2.9 |
| A citation | 0.9, 1.0, 0.9 | 3.8, 4.0, 4.4 | 1/4.2 |
| A quoted passage | 0.6, 0.7, 0.6 | 3.1, 3.1, 3.5 | 1/5.2 |
| **The mix** | **2.6, 3.0, 2.9** | **10.6, 11.5, 10.3** | **1/3.7** |
| The stand-in, five runs | 2.0-2.4 | 2.8-3.1 | 1/1.4 |

## The stand-in on one machine

The two builds took turns on a 32-core machine that ran nothing else, each run with a new seed. It is measured 80 s after the load, while the dense index still trains.

    taskset -c 0-15 benchmarks/one-machine.sh 1000000 3750 1000 60 --warm-up 80 --burst keyword --seed $RANDOM

| Runs 1, 2, 3 | 0.2.0 | 0.1.0 | Change in the median |
| --- | --- | --- | --- |
| CPU ms a search in the stages | 2.73, 2.64, 2.84 | 2.58, 2.65, 2.53 | +6% |
| CPU µs a write, training included | 230, 250, 230 | 150, 150, 141 | +53% |
| The machine's CPU s, load and checks included | 1,066-1,098 | 903-966 | +20% |
| p50, ms | 11.6, 11.4, 11.9 | 25.7, 25.6, 26.0 | -55% |
| p99, ms | 23, 24, 25 | 38, 38, 38 | -37% |

Once training has ended, they cost about the same. Six 8-core machines each ran both builds, three in each order, and every run counted:

    benchmarks/one-machine.sh 1000000 3750 600 180 --warm-up 180 --checks 40 --seed SEED

| 0.2.0 as a share of 0.1.0 | On each machine | Median |
| --- | --- | --- |
| Cores busy | 1.02, 1.34, 1.05, 1.00, 1.05, 0.95 | 1.03 |
| CPU a search | 0.94, 1.35, 0.98, 0.88, 0.93, 0.94 | 0.94 |
| CPU a write | 1.14, 1.35, 1.14, 1.16, 1.23, 0.96 | 1.15 |
