# Speed figures of 0.2.0 and 0.3.0

These stood in the manual until [0.4.0's](../docs/performance.md) replaced them. Unless a section says otherwise, it is of 0.2.0, on AMD EPYC virtual machines with AVX-512.

## Each kind of search

CPU ms in statistics and the three stages, from `tidemark bench kinds`, on 4 million documents in two partitions with no writes, on one
8-core machine, with a seed that nothing was tuned on.

| Real text | Runs 1, 2, 3 |
| --- | --- |
| Plain words | 2.6, 3.1, 2.8 |
| A pasted paragraph | 6.7, 8.0, 7.9 |
| Connectors and roots | 3.2, 3.6, 3.5 |
| Phrases among words | 1.3, 1.4, 1.4 |
| A citation | 0.9, 1.0, 0.9 |
| A quoted passage | 0.6, 0.7, 0.6 |
| **The mix** | **2.6, 3.0, 2.9** |
| The stand-in, five runs | 2.0-2.4 |

| Other shapes, on a million documents | Against 2-20 plain words |
| --- | --- |
| 50 words | 1.8 times the CPU |
| A filter that passes 0.01%; 0.1%; 1-50% | 0.3; 0.8; 1.2 |
| Aimed at 100,000 near-duplicates | 2.6 |
| 2,000 candidates | 5.2 |
| 768 dimensions, 768 words and 128 token vectors, on 500,000 of the stand-in | 1.5 times its defaults |

On a partition of 10 million, roots of two or three letters take 85-130 ms, and a quotation of only the commonest words 20-50 ms.
A count costs more the more documents have ever been deleted. Counting the 8.5 million filings with `court` among 22.5 million, after 25 minutes of the workload's
deletes, takes 580-630 ms through `curl`; with a facet 650-680, and a sorted page 680-710.

| Elapsed ms over loopback, on a million documents | HTTP | CLI, with its start | Python |
| --- | --- | --- | --- |
| Two words, 10 hits | 3.5 | 12.6 | 4.5 |
| 200 words, 1,000 hits | 52 | 57 | 60 |
| A count and facet of 977,000 | 5.7 | 16.2 | 7.7 |
| Importing 50,000 filings | 700, from bodies that were encoded beforehand | 2,500 | 3,000 |

## Hard cases on 64 cores

Each ran once, and all but the mass seal on builds shortly before 0.2.0.

| Case | Result |
| --- | --- |
| The three minutes after a bulk load | Real text at 2,700/s: none shed, and p99 at most 116 ms in each 10 s. The stand-in at 5,400/s: 0.01% shed until the load's own machine stalled at 140 s |
| Drift for five minutes, real text at 1,800/s | Recall 0.955 or more in each 10 s, p99 104 ms, and 1.4 times a calm search's CPU. Dense writes are searchable only after 1.6 s (p99) |
| Dump, real text at 1,800/s | Recall 0.99 or more in each 10 s, with this version and 200,000 documents on one machine. A search costs 1.6 times a calm one on average and about three times at the peak, so 1% are shed |
| Mass seal, real text at 1,800/s | Recall 0.97 or more in each 10 s. A search costs 15 ms, about 1.7 times a calm one, and 0.1% are shed |
| Skew with Doomed, the stand-in at 5,000/s | p99 at most 108 ms in each 10 s, and none shed. The other indexes' write p99 rises from 80 to 140 ms |
| A keyword burst, the stand-in at 4,500/s | 3,700 shed, and p99 missed in one window. The keyword stage is up to 21 s stale |
| Loss, the stand-in at 5,000/s | A shard: p99 131-204 ms, and 0.7% shed in the worst 10 s. A gateway: 98-144 ms. The keyword leader: 134 ms, and writes pause for 1.5 s |
| 16 clients that send `exact` scans, paragraphs or 2,000 candidates, beside 4,000/s with no writes | The ordinary searches' p99 is 50-81 ms |
| Three times capacity | 83% of capacity is answered in time |
| A shard is away for ten minutes (`67167cc`) | It catches up from the log in 137 s, and copies nothing |
| Files twice the size of memory, on one shard | p99 is 191 ms at 340 searches/s, a seventh of its rate in memory |

## The stand-in on one machine

These figures are of 0.3.0, from build `0bfcbbc`. It ran three times on a 32-core machine that ran nothing else, at a fixed rate, so they say nothing of capacity.

    benchmarks/one-machine.sh 500000 3750 1000 50 --warm-up 60 --checks 40 --seed 1

| | Median (range) | Against 0.2.0, in turn on that machine |
| --- | --- | --- |
| CPU a search, µs | 5,066 (5,017-5,209) | +38% |
| Of that, the dense stage | 2,460 (2,436-2,467) | +60% |
| CPU a write, µs | 191 (179-211) | +12% |
| p50, ms | 13.0 (12.6-13.8) | +26% |
| p99, ms | 29.3 (27.4-31.6) | +31% |
| Dense recall@100, with no filter | 0.994 (0.992-0.995) | It had 0.981 |

## Right after a bulk load

Dense puts [wait](../docs/internals/vector-indexes.md#during-a-load) while too many rows lack a good cell, which slows a first load and keeps the searches after it cheap.
These are three runs for each row, with the shard on 8 AMD EPYC cores and all else on 8 more. The later build is from before the table of cells and [two corrections](fresh-load.md#what-the-bound-gave).

    OTHER_CORES=16-23 benchmarks/fresh-load.sh DOCUMENTS 15000 1500 SECONDS

| Documents | Build | Load, s | Answered a second, of 1,500 | p99 in each 10 s, ms |
| --- | --- | --- | --- | --- |
| 1.1 and 1.55 million, real text and stand-in | With the wait | | All | 25-73 |
| 2.5 million, real text | Without it | 20-24 | 280-303 | Missed |
| | With the wait | 69-73 | 1,400-1,520 | 67, 144, 238, and three missed |
| 5 million, stand-in | Without it | 24-29 | 117-126 | Missed |
| | With the wait | 95-100 | Not measured | |

## Beside other engines

[benchmarks/peers](../benchmarks/peers/README.md) has the method.

| CPU ms a search: the stand-in, a million documents, in turn on one 8-core machine | Tidemark | Qdrant Edge | LanceDB | OpenSearch, keyword stage alone |
| --- | --- | --- | --- | --- |
| At rest | 1.73 | 12.7 | 39.0 | 2.94 |
| Under 1,500 writes/s, whose CPU is included | 3.11 | 31.5, over only 21 searches/s | Not run | 5.19 |
| Dense recall@100 | 0.969 | 0.957 | 0.950 | |

That is 1/7.4 of the best peer that does the whole job, at full load. It is 1/4.5 at 1,000 searches/s, and 1/1.9 for one search at a time. In
[an earlier run](earlier-figures.md#beside-other-engines) on another machine Qdrant took 6.8 ms, which would make it 1/3.9. The difference is not explained.

| Our CPU as a share of OpenSearch 3.5's, on a million real texts (`e6d6d1d`) | Connectors | Phrases | A citation | A passage |
| --- | --- | --- | --- | --- |
| The keyword stage, against its query phase | 0.13 | 0.23 | 0.36 | 0.15 |
| The whole server | 0.34 | 0.66 | 1.31 | 0.78 |
