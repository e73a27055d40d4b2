# An answer is a function of the query and three numbers

**Problem.** A search that fails over, is hedged, is paged or is replayed from a hold must not mix two rankings. Pinning
commits is not enough if two replicas can rank one commit differently, and most search engines can: floats are added in
the order that the processor likes, graphs depend on insertion order, and statistics count deleted rows until a merge.

**Options.** Sticky sessions keep a client on one replica, but fail exactly when that replica does. Shipping one replica's
files to the rest makes layouts equal, but puts every merge on the network and still breaks a hold at the next merge.
We made the answer independent of the replica instead. A retry is then the same request sent elsewhere.

| What could differ | What removes it |
| --- | --- |
| The processor's instructions | Dot products are integer sums. The float steps after them have a fixed order and no fused multiply-add |
| The order of equal scores | The hash of the id |
| BM25 statistics | They are those of the pinned commit, over the whole cluster |
| The dense index's structure | The codebook and its tuning are committed. A row's cell is a function of the row and the codebook |
| Rows too new to be indexed | There are none: the smallest segment is filed by cell like the largest |
| When a dense search stops | It depends on the k best eligible scores in whole levels of cells, which no order of scanning changes |
| How a filter is run | Every way returns the best eligible rows of the same cells |
| How many rows a gateway asks for | The stopping rule keeps its own k, taken from `candidates` |

The sixth row took the most thought. The obvious rules for widening use the number of rows scanned, or of rows that match
the filter. Both count dead rows, and so change at a merge. Counting only live ones would take a test of each. Scores of
eligible rows cost nothing extra, and turned out to be the better guide as well ([codebook-training.md](codebook-training.md)).

Separating *what* from *how* paid again later. The fast way to filter ([filtered-dense-search.md](filtered-dense-search.md))
relies on copies that one replica may have and another lack, and it was added without touching any answer.

**Evidence.**

- `kernel/tests.rs` compares the bits of each SIMD kernel with the plain loop, up to 4,096 dimensions, with half the
  values at the extremes.
- `layout_hints_depth_and_strategy_change_nothing` takes two replicas through two codebook moves, one with every dead row
  in scores of small segments and one fully merged. It compares about 3,700 searches with different hints, depths, filters
  and strategies. It also checks that the searches were approximate, as full scans would agree trivially.
- The store's random histories compare a store that merges and crashes with one that never does, bit for bit.

Not tested: a processor other than AMD EPYC. The portable kernels, which Arm would use, are the reference in these tests.

## Int8 was not enough

The plan was int8 rows and queries. The API allows an error of 0.02 of the product of the lengths. Take a vector with
one value of 1 and the rest 0.0039: all but the first round to zero. Against a flat query it is then off by 0.03 at 64
dimensions, 0.11 at 768 and 0.24 at 4,096. A finer query cannot mend that, as the loss is in the row.

| Option | Verdict |
| --- | --- |
| Rotate vectors to spread spikes | Makes the bound likely, not certain, and vectors no longer read back simply |
| Scan 16-bit rows | Doubles the bytes of a scan that waits on memory |
| 16 bits for awkward rows alone | Chosen for tokens, where bytes matter most and a document is scored whole |
| A second plane of bytes for every row, read only near the threshold | Chosen for dense rows |

The second plane costs 64 bytes a document. It also removes the recall lost to rounding (a prototype measured 0.983 for
an exhaustive int8 scan), so all the allowed misses can go on probing less. Among 100,000 near-duplicates, whose scores
differ by about the rounding of a byte, it is what gives the order a meaning.
