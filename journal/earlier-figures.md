# Speed figures up to 2dc3b9e

Every run of the stand-in that was reported up to that release, as it was written down then. The machines were AMD EPYC
virtual machines with AVX-512. [performance.md](../docs/performance.md) has the current figures.

## The full workload on 64 cores

20 million documents, three copies, and 30,000 writes/s into each index, with keys, TLS and HTTP/2. The load comes from
another machine. Machines have ext4 and 4 GiB for each core, and differ in speed by up to two times. A round trip between two
takes 3 ms, and their traffic passes through a tunnel on the same cores.

```sh
tidemark bench load
tidemark bench run --searches 4000,6000,6000,7000,8000 --seconds 30 --checks 10
```

| Build | Machines | Searches/s | For | p50, p99 (ms) | Shed | Acknowledged, searchable (p99, ms) | Counts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Near `975d8e5` | 2 x 3 shards of 8 cores, 3 gateways of 3, 3 log nodes of 2 | 3,000 | 3 min | 42, 144 | 0.1% | 75, 295 | Yes |
| `a838651` | 2 x 3 shards of 8; 3 machines of 5-6, each a log node and a gateway | 3,500 | 30 s | 46, 135 | 0.02% | 88, 373 | No: short † |
| | | 4,000 | 30 s | 56, missed | 5.7% | 89, 631 | No |
| `fca060e` | The same nine, with 3 x 3 shards beside the log nodes and gateways | 4,000 | 30 s | 39, 153 | 0 | 207, 257 | No: short |
| | | 5,000 ‡ | 100 s | 54-119, 243 or missed | 3.2% | Up to 1,286, 1,556 | No |
| | | 6,000 | 2 x 30 s | 82-86, missed | 4.4%, 5.3% | 324, 610 | No |

† That build also understated staleness by the lead of the writers' clock, which has been fixed.
‡ After a burst, with two machines paging.

Each row is one run. The `fca060e` build had temporary switches and logging added. At 6,000/s, one partition, which had the
slowest machine, was 92-98% busy and did the shedding; the other six machines were 58-84% busy. Each shard had 11-12 GiB of
files in memory, and 2 GiB besides. A search cost 5.6 ms of CPU, and a write 117 µs over three copies. Loading took 198 s,
sent from the gateways' machines. [The journal](sixty-four-cores.md) has the profile.

The only 30-minute run at 6,000/s was of `89a60e6` on 134 cores. It shed 2.5%, with a p50 of 70 ms, no promise broken and a
level disk. The loss of a node has been timed only under light load.

## One copy on one machine

Build `e2cc1a8` ran the full corpus and writes on 17 pinned cores of a busy 32-core machine: two shards of 7 cores, and a log
node and a gateway sharing 3. The load had 3 more. It had keys and TLS, and data on tmpfs, without huge pages.
With no network, disks or replication, this is not a third of the 64-core figure.

```sh
tidemark bench run --searches 2250 --seconds 180 --warm-up 6 --checks 30
```

| Searches/s | p50, p99 (ms) | Shed | Acknowledged, searchable (p99, ms) | Counts |
| --- | --- | --- | --- | --- |
| 2,500 | 38, missed | 1.1% | 42, 334 | No |
| 2,250 | 34, 88 | 0 | 40, 182 | Yes |
| 2,250 | 34, 80 | 0 | 40, 170 | Yes |
| 2,250 | 35, 114 | 0.05% | 40, 226 | Yes |

The corpus had grown to 22-24 million by then. In every run, no promise was broken, the keyword top 100 was exact, dense
recall@100 was 0.97 or more, and so was the top 10's overlap with an exact float pipeline. Earlier, while the machine's other
cores were overloaded, 2,000/s shed 4-5% in some 10 s windows.

| Cost | Measured | Goal |
| --- | --- | --- |
| CPU per search | 3.7-4.0 ms: keyword 1.7, dense 1.4, token 0.3, gateway 0.3, the rest 0.1-0.3 | |
| CPU per write, for one copy | 37-42 µs | |
| Disk per document | 1,870-1,880 B, level within 1.1% | 2,000; then 1,500 |
| Memory per document that can't be paged out | 410-420 B | 500; then 250 |
| Loading 20 million documents, on 20 cores | 101 s | 600; then 180 |

**For three more minutes after that load, the dense index moved its rows**, and half of 2,000 searches/s were shed.

## Other shapes

Eight pinned cores of a busy 32-core machine held the load and the whole cluster: 2 partitions of one replica, with data
on tmpfs. The build is `f3e461f` unless a row names another. Rates are well below capacity, where a search costs more CPU
than under full load. A cell gives the range over the row's runs. Recall is the lowest of any run and kind of check, and for
a filter that of the filtered searches. No search was missed and no checked answer was wrong.

    tidemark bench load --documents 2500000
    tidemark bench run --writes 3750 --searches 100 --seconds 25 --warm-up 6 --pagers 1 --checks 20 --selectivity 0.1

| Shape, on 2.5 million documents | Searches/s | Runs | p50 (ms) | p99 (ms) | CPU per search (ms) | Recall |
| --- | --- | --- | --- | --- | --- | --- |
| Plain | 300 | 2 | 16-27 | 28-74 | 3.5-3.8 | 0.97 |
| `--phrases 1` | 300 | 2 | 12-13 | 37-49 | 3.8-4.7 | 0.97 |
| `--proximity 1` | 300 | 2 | 14 | 38-42 | 4.9-5.5 | 0.97 |
| `--snippets 1` | 300 | 1 | 18 | 70 | 4.2 | 0.97 |
| `--query-words 50` | 100 | 1 | 8 | 25 | 8.5 | 0.98 |
| `--query-words 200` | 20 | 2 | 7 | 19 | 11.1-14.9 | 0.97 |
| A date filter passing 0.01% | 100 | 1 | 4 | 17 | 4.4 | 1.00 |
| 0.1% (`4e3601d`, 12-14 s a run) | 100 | 2 | 5-13 | 18-40 | 6.2-6.9 | 1.00 |
| 0.3% (`4e3601d`, 14 s) | 100 | 1 | 7 | 21 | 7.0 | 0.99 |
| 1% | 100 | 1 | 7 | 23 | 8.7 | 0.98 |
| 10% | 100 | 1 | 7 | 19 | 6.2 | 0.98 |
| 50% | 100 | 1 | 12 | 76 | 6.6 | 0.98 |

| Other corpora | Documents | Writes, searches/s | Runs | p50 (ms) | p99 (ms) | CPU per search (ms) | Recall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--near-duplicates 100000` | 600,000 | 1,000, 100 | 3 of 30 s | 7-8 | 25-33 | 4.7-5.6 | 0.97 |
| `--drift-events 100000000`, first minute | 600,000 | 2,000, 100 | 2 of 58 s | 13-14 | 68-177 | 3.4-4.5 | **0.92** |
| The next minute | 600,000 | 2,000, 100 | 2 of 58 s | 9-11 | 31-33 | 3.6-6.0 | 0.96 |
| `--dense-dims 768`, `--max-tokens 128 --median-words 800` (`d066c06`) | 500,000 | 100, 20 | 3 of 40 s | 4-8 | 21-93 | 6.9-9.9 | 0.98 |

**Recall misses 0.95 in the first minute of a drift**, in which every new vector comes from a region that the codebook
never saw. The miss is among neighbours written in the last 30 s; over all neighbours, recall stays at 0.978 or more.

**Real opinions.** 2,000 court opinions were loaded 25 times over, 750 MB of text, with random vectors and no writes. Queries
were runs of words from the opinions. The keyword top 100 of 1,800 of them had the same ids, scores and snippets as under `a838651`.
At `4e3601d`, on four shared cores and ext4, in three runs of 5 s at 100 searches/s for each kind of query:

| Query | p50 (ms) | p99 (ms) | CPU per search (ms) |
| --- | --- | --- | --- |
| 2-8 words: plain, filtered or with snippets | 3-6 | 15-48 | 4.4-6.6 |
| 50 words | 4-7 | 15-22 | 6.0-6.2 |
| 200 words | 7-12 | 25-31 | 8.5-9.2 |
| Six words, the longer ones as roots | 5-9 | 21-109 | 5.2-6.4 |
| A phrase | 5-10 | 27-66 | 7.9-9.2 |
| `a /5 b` | 6-11 | 20-57 | 8.3-9.7 |
| `a /s b` | 8-14 | 37-83 | 11.2-11.8 |

None was missed. In two other runs, while the machine was overloaded, up to 9% of the connector searches were missed, and 200 words had a p99 of 253 ms.

**Data twice the size of memory has not been measured on this build.** An earlier one (`a838651` or just before) had p50
32 ms and p99 261 ms at 20 searches/s on 2.5 million documents, and shed 1% at 200 a second. **That misses 200 ms.** Reads of
paged-out data now ask ahead. In the store alone, with half its files evicted once, that took p99 from 54-80 ms to 24-38 ms
([method](memory.md#data-larger-than-memory)).

**Through each interface**, one call at a time to the 2,000 opinions, on four shared cores at `4e3601d`: the median in ms of
31 searches, 15 small writes and 7 large. Searches have five words and snippets. A write puts 80 words, a dense vector and 13
token vectors into the three indexes.

| | HTTP, with the body ready | Python | `tidemark search` or `import`, start included |
| --- | --- | --- | --- |
| A search for 10 hits | 5 | 7 | 11 |
| For 1,000 hits | 18 | 27 | 32 |
| Writing one filing | 8 | 10 | 59 |
| Writing 5,000 | 129 | 350 | 328 |

## Bursts and skew

A burst gives one index five times its writes for 15 s. The aims are that the other two's write p99 rises by under 20%, that
it drains within 120 s, and that searches keep their p99. **At full size a keyword burst always misses the last. It meets the
first only where the gateway and log have cores to spare**, and missed it in two of [three smaller runs](#against-the-baseline)
whose roles shared 16 quiet cores. Each row is one run at 20 million documents, with watermarks unless it says otherwise.

```sh
tidemark bench run --searches 1000 --seconds 80 --warm-up 6 --burst keyword --calm 30
```

| Cluster | Bursting index | The others' write p99 | Drained after | Searches |
| --- | --- | --- | --- | --- |
| [One copy](#one-copy-on-one-machine), with 6 cores for the gateway and log and 5 for each shard; 1,000 searches/s | Keyword | +1%, +15% | 7 s | 3,011 shed |
| | Keyword, again | +1%, +14% | 6 s | 1,397 shed |
| | Keyword, no watermarks | +2%, +3% | 6 s | 2,132 shed |
| | Dense | +4%, +2% | At once | None shed; p99 up to 73 ms |
| | Token | +18%, +11% | At once | None shed; p99 up to 159 ms |
| The same with 3 and 7 cores; 2,000 searches/s | Keyword, during the move after the load | +39%, +64% | 6 s | Shed throughout |
| | Keyword, no watermarks | +112%, +120% | 13 s | 17,046 shed |
| 64 cores, `fca060e` with a laxer rotation; 3,500 searches/s | Keyword | +43%, +58% | 13 s | 26,242 shed |

In a keyword burst, the index trails by 5-12 s, so searches with a 5 s staleness limit are refused as well. Three
earlier keyword bursts on 64 cores shed more than the one shown, and the first, before applying ran on several threads, did not drain in its run.

With the keyword fleet 60 s behind, on one copy at 2,000 searches/s, the index drained in 24 s. While it was behind, search p99
stayed under 60 ms. Catching up is a burst: 3,596 searches were shed, and the others' write p99 rose by 26% and 33% over the
whole skew. In all these runs no promise was broken, hit lists stayed full, and no refusal was needless.

At `30f5a57`, paging through 636 commits at once, over the three indexes, left peak disk and memory within 2.1% of a run with
`--pagers 0`. None of 24,260 pages was missed. In a second run, which shared its six cores with a test suite, 2% were missed
and memory rose by 3.6%.

    benchmarks/one-machine.sh 300000 3000 50 180 --warm-up 70 --pagers 7

## Beside other engines

[benchmarks/peers](../benchmarks/peers/README.md) has the method. This is one uninterrupted run of all five engines, with
1 million documents and five pinned cores each, on a quiet 32-core AMD EPYC virtual machine with data on tmpfs. Tidemark
is commit `297b642`.

    TMPDIR=/dev/shm benchmarks/peers/run.sh 1000000

| | Tidemark | OpenSearch 3.5, keyword only | Qdrant Edge 0.9 | LanceDB 0.42, HNSW | LanceDB, IVF |
| --- | --- | --- | --- | --- | --- |
| CPU ms per search at rest: median (range of 3) | 1.77 (1.77-1.84) | 2.30 (2.22-2.43) | 6.78 (6.66-6.99) | 31.4 (27.1-33.9) | 60.2 (57.3-60.6) |
| Searches/s per core at rest: best trial with p99 under 200 ms | 557 | 395 | 119 | 11 | 6 |
| p99 ms in three repeats of that rate | Missed, missed, 109 | 90, 80, 67 | 64, 73, 81 | 171, 132, 212 | 289, 405, 421 |
| CPU ms, one search at a time: plain; filtered | 3.9; 4.5 | 2.1; 2.7 | 6.6; 6.9 | 23.2; 41.6 | 43.1; 70.3 |
| Searches/s per core under 1,500 writes/s (p99 ms) | 398 (62) | 224 (102) | 81 (152) | 4 (138) | 2 (195) |
| CPU ms per search there, writes included | 2.33 | 3.82 | 11.0 | 115 | 192 |
| CPU µs per changed document, upkeep included | 774 | 863 | 433 | 1,339 | 1,170 |
| Load until settled, s | 179 | 41 | 798 | 234 | 84 |
| Load, CPU µs per document | 204 | 123 | 2,943 | 785 | 134 |
| Disk, bytes per document | 1,708 | 622 | 3,973 | 2,930 | 2,710 |
| Dense recall@100: plain; filtered | 0.981; 0.984 | | 0.956; 0.951 | 0.951; 0.952 | 0.963; 0.986 |
| Overlap with exact: keyword top 100; final top 10 | 0.999; 0.982 | 0.980 | 0.999; 0.976 | 0.999; 0.975 | 0.999; 0.983 |
| Check after the writes | Passed | Passed | Passed | Passed | Passed |

Tidemark's search costs 1/3.8 of Qdrant Edge's, the best peer at the whole job, and 1/18 of LanceDB's. **The aim of 1/5
against the best peer is missed.** Under writes, with their CPU included, it costs 1/4.7 of Qdrant's.

- Tidemark's two rates fill its cores, and it does not hold them reliably. "Missed" means that over 1% of the searches
  went unanswered; so did one other trial under writes, at 400 per core. Past the warm-up, no trial failed at or below 458
  at rest, or 398 under writes.
- Its lead depends on load. One search at a time, it costs 0.6-0.65 of Qdrant's.
- A write costs 1.8 times Qdrant's.
- It took in the load in 17 s. The rest of its 179 s was background work.

## Against the baseline

The [baseline](baseline.md) `e0a869a` and `f910e0a` were timed alternately on a 32-core AMD EPYC virtual machine
that ran nothing else, each run with a new seed. The baseline needs the long warm-up for its codebook to settle.

    taskset -c 0-15 benchmarks/one-machine.sh 2500000 3750 1000 40 --warm-up 260 --seed $RANDOM

| Runs 1, 2, 3 | Baseline | `f910e0a` | Change in the median |
| --- | --- | --- | --- |
| CPU ms per search | 6.38, 7.40, 6.60 | 4.27, 3.76, 4.68 | -35% |
| Of that, dense | 2.83, 3.29, 3.03 | 1.58, 1.44, 1.80 | -48% |
| Of that, keyword | 1.49, 1.70, 1.55 | 1.27, 1.19, 1.35 | -18% |
| Search p50, ms | 23.6, 39.9, 24.7 | 20.6, 20.1, 21.2 | -17% |
| Search p99, ms | 41, 152, 44 | 33, 32, 35 | -26% |
| Page p99, ms | 161, 291, 162 | 49, 52, 59 | -68% |
| Searches shed, of 40,000 | 0, 36, 0 | 0, 0, 0 | |
| CPU µs per write to one index | 136, 138, 139 | 137, 145, 147 | +5% |
| Disk, bytes per document | 2,022, 2,022, 2,031 | 2,059, 2,022, 2,062 | +2% |

Here, plain searches cost less and answer sooner in every run. **Writes cost 5% more.** The machine's host was busy during the
baseline's second run, which overstates that run's times. In all six, no checked answer broke a promise, the keyword top
100 was exact, and dense recall was 0.977 or more. Runs of 40 s are too short to show steady compaction.

The first release, `a838651`, and the later `1bc7174` were timed in the same way with uneven traffic:

    taskset -c 0-15 benchmarks/one-machine.sh 1000000 3750 1000 60 --warm-up 55 --burst keyword --seed $RANDOM

| Runs 1, 2, 3 | `a838651` | `1bc7174` | Change in the median |
| --- | --- | --- | --- |
| CPU ms per search | 6.29, 5.40, 6.27 | 4.09, 4.26, 4.14 | -34% |
| Search p50, ms | 23.4, 22.5, 23.7 | 26.2, 26.8, 26.4 | +13% |
| Search p99, ms | 55, 40, 48 | 39, 40, 40 | -17% |
| CPU µs per write to one index | 150, 159, 163 | 143, 157, 143 | -10% |
| Load, s | 18.6, 17.9, 19.6 | 6.5, 6.5, 6.7 | -65% |
| Dense write p99, change during the burst | -4%, +6%, +3% | +4%, +164%, +21% | |
| Token write p99, the same | -7%, +9%, +4% | +4%, +175%, +26% | |
| Dense recall@100, lowest of four kinds | 0.977, 0.981, 0.985 | 0.973, 0.975, 0.973 | |

**The median search takes 3 ms longer than the release's, and two of three bursts miss the aim of 20%,** which the release
met in all three. In the worst, the other indexes' write p99 rose from 40 and 34 ms to 106 and 92. Neither cause is known.
Every burst drained at once, no search was missed, and no checked answer broke a promise.

## Imports of 0.2.0

These came one release after the figures above. A release build ran against `tidemark up --replicas 1` with its data in memory, on a shared 32-core AMD EPYC.
Each figure is the range of three runs of the whole command. Later imports end with a wait of about 2 s more.

| Command | Input | Time | Peak memory |
| --- | --- | --- | --- |
| `import` | 100 filings of 60 words, with vectors | 0.06-0.19 s | 36 MB |
| `import` | 50,000 of those, 72 MB | 0.8-1.6 s | 161 MB |
| `import` | 500,000 of those, 723 MB | 9.5-12.7 s | 238 MB |
| `import --blank-vectors` | 2,000 opinions, 30 MB of text | 0.8-1.6 s | 127 MB |
| `search qualified immunity` | 502,000 filings | 0.01-0.02 s | 20 MB |

## 0.2.0 on 64 cores

20 million documents and 30,000 writes/s into each index, with keys, TLS and HTTP/2. There are 2 x 3 shards of 8 cores, and three machines of
5-6 cores that each run a log node and a gateway. The load comes from other machines. Each core has 4 GiB, a round trip takes 2-3 ms, and traffic
passes through a tunnel on the same cores. Each row is one run.

```sh
export TIDEMARK_OPINIONS=FOLDER    # for real text
tidemark bench load                # with --near-duplicates 50000 for real text
tidemark bench run --searches 3800 --seconds 180 --warm-up 30 --checks 20
```

| Workload | Searches/s | For | p50, p99 (ms) | Shed | Writes' p99: acknowledged, searchable (ms) | Counts |
| --- | --- | --- | --- | --- | --- | --- |
| Real text, four runs in this order † | 3,800 | 3 min | 50, 169 | 0.18% | 158, 352 | **Yes** |
| | 4,100 | 3 min | 43, 118 | 0.09% | 124, 272 | **Yes** |
| | 4,100 | 3 min | 57, 272 | 0.7% | 126, 397 | No |
| | 3,800 | 3 min | 52, missed | 1.1% | 127, 406 | No |
| Stand-in | 6,000 | 9.5 min | 54, missed | 3.7%, nearly all after five minutes | 101, 1,130 | No |
| Stand-in, `ada0c6d` | 6,000 | 3 min | 39, 153 | 0.35% | 112, 344 | **Yes** |
| | 7,000; 8,000; 8,000 ‡ | 3 min each | 65-84, missed | 4%; 8%; 10% | | No |
| | Straight after those, 7,000; 6,000 ‡ | 3 min each | 92-104, missed | 29%; 33% | | No |

† That version's writes added 3,000 documents a second, so the last run had 22.5 million.

‡ With the token files in memory, for want of disk. By the last of these the stores had outgrown memory.

No checked answer broke a promise, and every keyword top 100 was exact. Dense recall@100 was 0.96 or more for each kind of search and filter.
Runs of under two minutes read 15-25% too high, because large merges have not begun. No run of 30 minutes has been made.

![Latency against load](latency-of-0.2.0.svg)

[`benchmarks/plot.py`](../benchmarks/plot.py) draws this from steps of 30-60 s, on builds shortly before 0.2.0. A p99 is left off where over 1% were shed.

| Cost under load | Real text | Stand-in |
| --- | --- | --- |
| CPU ms a search | 7.7-9.1 | 4.7-4.9 |
| Of that: keyword and statistics, dense, token | 4.2, 2.4, 0.2 | 1.9, 1.7, 0.3 |
| CPU µs a write, with three copies, gateway and log | 105-113 | 104-111 |
| Of that, on one copy | 23-25 | 26 |
| Disk, bytes a document a copy | 1,840 | 1,860-1,930 |
| Memory that can't be paged out, bytes a document | 400-460 | 410-440 |
| Loading, s | 221; 280 | 171; 196; 160 with two loaders |
