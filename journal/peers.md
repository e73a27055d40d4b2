# Comparing with other engines

The aim is a search that costs a fifth of the CPU of the best peer that does the whole job. Until now we had only
prototypes' figures: 0.5 ms for our kernels, and 14-17 ms for the Qdrant server at 2.5 million documents.
[benchmarks/peers](../benchmarks/peers/README.md) has the method.

## Results

The table is in [earlier-figures.md](earlier-figures.md#beside-other-engines). The first two runs were at
1 million documents, each on a fresh virtual machine of one kind. The peers' figures show how far runs differ.

| | First run, `7040927` | Second run, `297b642` |
| --- | --- | --- |
| CPU ms per search at rest: Tidemark | 2.57 | 1.77 |
| Qdrant Edge; OpenSearch; LanceDB with HNSW | 7.17; 2.11; 26.6 | 6.78; 2.30; 31.4 |
| Tidemark's share of Qdrant's | 1/2.8 | 1/3.8 |
| Tidemark, one search at a time, plain | 4.6 | 3.9 |
| Tidemark's searches/s per core: at rest; under writes | 320; 242 | 557; 398 |
| CPU µs per changed document: Tidemark; Qdrant | 932; 453 | 774; 433 |

The first run was interrupted: Tidemark's figures with writes and one at a time came from a repeat of it alone, and time
limits cut off its and Qdrant's last checks. The second ran through in about 20 minutes, and every check passed.

Both miss the aim, which would now need 1.36 ms. Our recall is 0.98 against the 0.95 that Qdrant is tuned down to; we
kept the default rather than tune it for the comparison.

The second run found Tidemark's highest rate at the very edge of its five cores. These are its trials at rest, in order:

| Answered/s | 2,290 | 2,576 | 2,628 | 2,785 | 2,684 | 2,756 | 2,782 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cores used | 4.60 | 5.00 | 4.69 | 4.89 | 4.94 | 4.87 | 4.92 |
| p99, ms | 81 | Over 1% missed | 74 | 101 | Over 1% missed | Over 1% missed | 109 |

The last three are the repeats, whose CPU is divided by the searches answered. A search gets cheaper as load rises:
2.01 ms in the first trial, which would be 1/3.4 of Qdrant's, and 3.9 ms alone.

## Choices

The first two rows were measured on a busy machine, and only their ratios mean much.

| Question | Tried | Chosen |
| --- | --- | --- |
| Qdrant's BM25 | At 100,000 documents: sparse vectors 0.35 ms a search, its scoring text index 0.53-0.55 ms | Sparse vectors |
| LanceDB's fetch of token vectors | At 50,000 documents: in both queries 15 ms a search, by row id afterwards 19 ms. Fetching 190 rows took 5.7 ms on one core and 12.4 ms on four. Float16, fixed-width and nested columns were no cheaper | In the queries, as bytes, on one core |
| LanceDB's dense index | HNSW and IVF. We guessed that IVF would win, as cells do for us. It needed 400 of 1,000 partitions, and all of them with a filter | Both are reported |
| Size | Qdrant's load took 770 s at 1 million, so 2.5 million would not fit the half hour that we had the machine for | 1 million |
| Filters | They are a fifth of the workload, but may hurt a peer more than us | Kept, and also timed apart |

Not tried: quantization in Qdrant, where a prototype found no gain; other graph sizes; and L2 distance for LanceDB's IVF,
which warned of empty partitions with the dot product.

## What went wrong

- We assumed that Tidemark counts a repeated query word once, and gave the peers each word once. Its overlap of 0.93
  with our reference showed the mistake. Now every engine counts repeats.
- The driver kept a connection that the gateway closed while it idled. Rehearsals were too short to show that, and it
  cost the main run Tidemark's write figures. The driver now reconnects.
- We expected the prototypes' margin. Qdrant Edge at 1 million costs half of what the server did at 2.5 million, and the
  running cluster costs five times our kernels. In the alternating runs, dense search was about half of it and
  keyword search a fifth. Our recall is 0.987 where 0.95 would do, so fewer probes are the first thing to try.
- Qdrant's filter links are probably why its load cost 2,785 µs a document, against a prototype's 1,109 without them.
  We did not time it both ways.

## A third run, on eight cores

Only an 8-core virtual machine was free for `255d95b`, so the driver gained `--in-turn`. The embedded peers load together, and then
each engine is measured alone, with 1 million documents and trials of 8 s. Steal stayed at or under 2% in every 10 s that we read.

| | Tidemark | Qdrant Edge | LanceDB, HNSW | OpenSearch, keyword only |
| --- | --- | --- | --- | --- |
| CPU ms per search at rest: median (range of 3) | 1.73 (1.68-1.73) | 12.7 (11.5-13.4) | 39.0 (33.8-40.8) | 2.94 (2.84-3.24) |
| The same in the second run, on another machine | 1.77 | 6.78 | 31.4 | 2.30 |
| One at a time, plain | 6.9 | 13.0 | 29.0 | 4.7 |
| Under 1,500 writes/s, writes included | 3.11 | 31.5 | Not run | 5.19 |
| Dense recall: plain; filtered | 0.969; 0.994 | 0.957; 0.956 | 0.950; 0.959 | |

Tidemark's search costs 1/7.4 of Qdrant's here, which meets 1/5 and misses 1/10. **The ratio moved because Qdrant was dearer, while our
figure stayed level.** Every peer was dearer on this machine, and so was Tidemark one search at a time, so the machine may hide a gain of ours. But Qdrant rose most,
and we did not find out why. It read nothing from disk in those trials. Its files were on a disk and not on tmpfs, and its graph was built anew. Against its earlier figure, ours would be 1/3.9.

The lead also depends on load: Tidemark took 2.8 ms at 1,000 searches a second, and half of Qdrant's CPU one at a time. Under writes, a third of
Qdrant's core goes to the writes and it passed only 21 searches a second, so that row overstates what a search costs it.

What went wrong:

- OpenSearch made its index read-only, as the disk was 95% full with 11 GB free. The driver turns that check off. OpenSearch ran again
  straight after the others, which took the time of LanceDB's trials under writes. Its reference answers were computed during LanceDB's last trials.
- An idle Tidemark used about 0.3 core, more than the 0.2 that the driver took for settled. The limit is 0.4. A minute after the codebook had settled it was
  still near that, so we confined it to one core for a few seconds to end the wait. Its load time of 110 s is therefore rough.
- The machine gave cached pages back, and Tidemark and LanceDB read up to 23 and 9 MB/s from disk during their trials.
- Tidemark's last check found no wrong answer, but only 34 of 36 freshly written neighbours, which is under 0.95. A short run on real text found 37 of 39. Neither was traced.
- LanceDB's IVF index was left out for time. It had cost twice its graph.

## Against 2dc3b9e on the same day

On a like machine the two builds took turns at `tidemark bench kinds`, each on its own store of 4 million documents in two partitions, with a new seed.
One program sent both the same searches. The figures are CPU ms in statistics and the three stages, on an idle cluster.

| | `255d95b` | 2dc3b9e | Ratio of medians | Required |
| --- | --- | --- | --- | --- |
| Real text, the mix | 2.61, 3.02, 2.88 | 10.59, 11.45, 10.26 | 1/3.7 | 1/6 |
| Connectors and roots | 3.21, 3.59, 3.49 | 28.9, 31.0, 32.1 | 1/8.9 | 1/6 |
| Quoted passages | 0.59, 0.66, 0.58 | 3.05, 3.09, 3.50 | 1/5.2 | 1/6 |
| The stand-in | 2.13, 2.01, 2.21, 2.12, 2.43 | 2.97, 2.77, 2.86, 3.06, 3.11 | 1/1.4 | 1/2 |

Only connectors meet their aim. Steal was under 2.5% for real text, and reached 8-16% in four of the stand-in's ten runs. Much of what is left does not grow with the
corpus: plain words cost 1.8 ms at 1 million documents and 2.8 at 4 million.
