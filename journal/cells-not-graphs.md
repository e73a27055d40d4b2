# Inverted cells, not a graph, for the dense index

**Problem.** One partition of 2.5 million vectors takes 3,750 changes a second, and must answer at any of hundreds of
retained commits with the same bits on every replica, at recall@100 of 0.95.

**Options.** A prototype measured these on one thread, with the stand-in's 64 dimensions, at equal cluster-wide recall.
It was not part of this repository, and the graphs were not measured again here.

| Index | Search | Insert | Same on each replica | Old commits |
| --- | --- | --- | --- | --- |
| IVF, 16,384 shared cells, int8 | 77-108 µs | 16 µs, once for all replicas | Yes | Rows carry their lives |
| HNSW, usearch, int8 | 1,199 µs | 595 µs on each replica | No | Dead nodes stay in the graph |
| HNSW, faiss, f32 | 1,209 µs | 438 µs on each replica | No | The same |

We chose IVF. Even at equal speed, a graph's answers would depend on the order of insertions and merges.
The prototype also ruled out two-level assignment (3 to 12 points of recall), 65,536 cells (the same search time for 5.6
times the cost of a write) and 4-bit codes (15% for a second copy of the rows).

**What changed on the way into the product.**

- The prototype kept an unsorted tail and gave each segment a table of 16,385 offsets. Segments here are made every few
  tens of milliseconds, so the directory lists only cells with rows, behind a ranked bitmap. There is no tail.
- The prototype probed a fixed 128 cells, for recall 0.957 on one kind of query. The product adapts
  ([codebook-training.md](codebook-training.md)), and holds every kind of query to its target.
- The first assignment kernel kept eight row pointers and their bounds in its inner loop, and took 19 µs a vector for
  16,384 cells (476bb1a). With the rows interleaved beforehand it takes 10 to 16 µs on the same busy machine.

**Where cells do badly.** They help only as far as the data has clusters, and the partition has enough rows to learn them.
On uniform random vectors the calibration holds recall by scanning much of the index. A graph might do better there and on
wide vectors; we did not measure it.
