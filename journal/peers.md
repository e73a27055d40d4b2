# Comparing with other engines

The aim is a search that costs a fifth of the CPU of the best peer that does the whole job. Until now we had only
prototypes' figures: 0.5 ms for our kernels, and 14-17 ms for the Qdrant server at 2.5 million documents.
[benchmarks/peers](../benchmarks/peers/README.md) has the method.

## Results

The table is in [earlier-figures.md](earlier-figures.md#beside-other-engines). There have been two runs at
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
