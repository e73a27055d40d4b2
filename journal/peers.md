# Comparing with other engines

The aim is a search that costs a fifth of the CPU of the best peer that does the whole job. Until now we had only
prototypes' figures: 0.5 ms for our kernels, and 14-17 ms for the Qdrant server at 2.5 million documents.
[benchmarks/peers](../benchmarks/peers/README.md) has the method.

## Results

They are in [performance.md](../docs/performance.md#beside-other-engines).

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
