# Comparing with other engines

The aim is a search that costs a fifth of the CPU of the best peer that does the whole job. Until now we had only
prototypes' figures: 0.5 ms for our kernels, and 14-17 ms for the Qdrant server at 2.5 million documents.
[benchmarks/peers](../benchmarks/peers/README.md) has the method.

## Results

1 million documents, five pinned cores each, side by side on a quiet 32-core AMD EPYC virtual machine, with data on
tmpfs. Tidemark is commit `7040927`.

    TMPDIR=/dev/shm benchmarks/peers/run.sh 1000000 --minutes 18

| | Tidemark | OpenSearch 3.5, keyword only | Qdrant Edge 0.9 | LanceDB 0.42, HNSW | LanceDB, IVF |
| --- | --- | --- | --- | --- | --- |
| CPU ms per search at rest: median (range of 3) | 2.57 (2.35-2.69) | 2.11 (2.10-2.14) | 7.17 (6.19-7.22) | 26.6 (26.2-27.6) | 47.6 (46.3-51.4) |
| Searches/s per core at rest, p99 under 200 ms | 320 | 424 | 128 | 14 | 5 |
| p99 ms in three repeats of that rate | 37, 42, 52 | 55, 37, 26 | 107, 53, 143 | 189, 123, 160 | 268, 254, 204 |
| CPU ms, one search at a time: plain; filtered | 4.6; 4.5 † | 2.1; 2.6 | 6.9; 6.7 | 20.5; 37.0 | 40.8; 72.8 |
| Searches/s per core under 1,500 writes/s (p99 ms) | 242 (164) † | 240 (30) | 61 (135) | 5 (186) | 1 (177) |
| CPU ms per search there, writes included | 3.8 † | 3.2 | 13.0 | 112 | 183 |
| CPU µs per changed document, upkeep included | 932 † | 956 | 453 | 1,258 | 923 |
| Load until settled, s | 180 | 45 | 770 | 259 | 98 |
| Load, CPU µs per document | 233 | 131 | 2,785 | 815 | 157 |
| Disk, bytes per document | 1,759 | 622 | 3,973 | 2,930 | 2,710 |
| Dense recall@100: plain; filtered | 0.987; 0.987 | | 0.956; 0.951 | 0.958; 0.959 | 0.963; 0.986 |
| Overlap with exact: keyword top 100; final top 10 | 0.999; 0.986 | 0.979 | 0.999; 0.977 | 0.999; 0.977 | 0.999; 0.980 |

† From a second run of Tidemark alone, because a driver bug ended the first after its trials at rest. That run was
slower: it loaded in 212 s, and its one trial at 320 searches/s per core cost 2.98 ms a search and missed over 1%.
Time limits ended that run and Qdrant's before their checks after the writes; OpenSearch and LanceDB passed theirs.

Tidemark's search costs 1/2.8 of Qdrant Edge's, the best peer at the whole job, and 1/10 of LanceDB's. **The aim of 1/5
against the best peer is missed.** One search at a time, it costs two thirds of Qdrant's. A write costs twice Qdrant's.
Tidemark took in the load in 46 s; the rest of its 180 s was background work.

The baseline `e0a869a` and `7040927` were timed alternately on the same machine:

    taskset -c 0-15 benchmarks/one-machine.sh 1000000 1500 1000 40 --warm-up 40

| Runs 1, 2, 3 | Baseline | `7040927` |
| --- | --- | --- |
| CPU ms per search | 6.62, 4.90, 5.00 | 7.47, 4.66, 5.48 |
| Search p99, ms | 68, 36, 36 | 112, 35, 39 |
| Searches missed, of 40,000 | 0, 0, 0 | 12, 0, 0 |
| CPU µs per write to one index | 604, 256, 231 | 358, 286, 256 |
| Load, s | 19.1, 19.5, 14.3 | 21.7, 15.2, 14.2 |
| Disk, bytes per document | 2,117, 2,092, 2,117 | 2,114, 2,040, 2,041 |

**No gain shows.** The median CPU per search is 10% higher, inside the baseline's range. No checked answer was wrong, and
dense recall was 0.976 or more in all six runs.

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
