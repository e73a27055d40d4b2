# The largest searches, and recall where the nearest cells are empty

Both scripts are in [tests/bugs/large](../tests/bugs/large). They ran on a 32-core machine whose load from other work was 55 to 120.

## 128 clients on two million filings

`largest_searches.py` loads two million generated filings of about 45 words, with 16 dimensions, into one partition. The log node, shard, gateway and clients were pinned to 8 cores.
For each of 20 kinds, 128 clients each sent one search at once, with `limit` 1,000, `candidates` 2,000 and a deadline of 5 s. The kinds have 1,024 words, 512 phrases, 32 roots, 256 token vectors,
10,000 values, 255 ranges, 16 facets or 4 fields to collapse by. A watcher kills any node whose anonymous memory passes 4,800 MB, which is what [sizing](../docs/sizing.md#a-shards-memory) allows.

| Build | Nodes that died | Shard's peak | Gateway's peak | Longest wait for one word after the last deadline |
| --- | --- | --- | --- | --- |
| e032b7d0, release | 0 | 2,808 MB, for citations | 308 MB | 0.07 s |
| With [lots](bugs/one-search-keeps-all-its-matches.md), optimised dev profile | 0 | 2,334 MB, for `folded` | 368 MB | 0.31 s |

The loaded shard has about 1,430 MB. The rush for citations fell to 1,568 MB. In the heavy kinds, every search got 429 or 503.
Since those runs, the script's clients send a refused search again. `INSIST_SECONDS=0` gives the runs above.

Alone and with a deadline of 60 s, the sort took 1 s, the name 5 s, and the collapse, `folded` and 32 citations that match every filing 47 to 54 s. Facets on four nearly unique fields did not end.
The release build of b929b79d, which has no lots, was about as slow. The load was 75 to 450 during these, so they don't show what lots cost.

## Recall@100

`dense_recall.py` gives each of four courts its own region, with 120,000 vectors in all. In each case but the first, 100 queries lie in a court from which they can get no hit. These are mean recalls.

| Dimensions, partitions | No condition | Filter | Required words | Lagging index | Seals |
| --- | --- | --- | --- | --- | --- |
| 64, 1 | 0.997 | 1.000 | 1.000 | 1.000 | 1.000 |
| 64, 4 | 0.999 | 0.999 | 1.000 | 0.999 | 1.000 |
| 384, 1 | 0.997 | 1.000 | 1.000 | 1.000 | 1.000 |
| 384, 4 | 0.988 | 1.000 | 1.000 | 1.000 | 1.000 |

No single query in the four cases was below 0.98. With no condition, the least was 0.92.
