# Does any node's work grow with the cluster?

The aim is that no node's work grows with searches times machines. We counted calls in the simulator, then ran 247
processes on one machine, then 36, 203 and 782 nodes on real machines. [growth-runs.md](growth-runs.md) has the figures
from the last two. Every figure here is from one run.

## Counting

`tidemark-sim growth` runs the real nodes with 8 partitions, 3 log nodes and 150 batches/s. One node in six is a gateway,
with 20 searches/s. Each figure is the highest of any node in that role.

| Role | Calls/s at 61 nodes | 252 | 1,001 | kB/s at 61 | 252 | 1,001 | Connections at 61 | 252 | 1,001 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shard | 1,509 | 1,812 | 1,814 | 287 | 329 | 335 | 72 | 275 | 1,023 |
| Gateway | 1,563 | 1,523 | 1,511 | 501 | 472 | 464 | 92 | 124 | 114 |
| Log | 5,580 | 5,648 | 11,406 | 1,224 | 1,450 | 3,273 | 137 | 412 | 1,530 |

Two things grow. A voter answers every gateway's barrier and, if it leads the map, a heartbeat from each node. We had feared
the barriers, but with 12 gateways a log node's process used 0.37 of a core, writes included, so they were left alone.

And just after a start, the busiest shard's connections grow with the cluster. They were 196 at 1,001 nodes before the
changes below. From the code, the cause is that everyone turns to the first few replicas that are ready, and an unused
connection stays open for 60 s. That is not mended.

With 247 processes on one machine, 228 empty replicas filled in 8.4 s under writes. The three log nodes sent 23 MB meanwhile, and
the shards 2,779 MB, at most 138 from any one. No process had over 160 MB or 490 connections. Killing 12 broke no promise.

## Bottlenecks, in the order met

| Bottleneck | How we knew | What changed |
| --- | --- | --- |
| An election silences every parent at once, so the whole tree turned to the log | In the simulator, all 40 replicas of a partition read it | A parent says that it is only behind, and its child waits with it: 3 read it (8333e9c) |
| One failed replica sent its whole subtree to the log, and the map's change then moved everybody | Losing 5 of 40 sent 18 | A second parent under another root, and probes before a move: at most 6 (8333e9c) |
| Empty and returning replicas replayed the log | From the code: 600 of them would ask for 90 GB | Peers relay a minute of commits, and a crowd copies even if the log is whole (8333e9c) |
| A one-core source sent 100 MB/s to its borrowers | 35-38% of a light load was shed during 19 copies | A source with searches sends 32 MB/s for each core, to one borrower (9bdb79b) |
| A wave of 24 searches is 35 ms of work for a one-core shard | At 1,500/s, 2-3% were shed. Dealt in sixes, none was, and p99 was 123 ms | Superseded by [choosing for each call](routing-and-queues.md) |
| 1.25 million documents did not fit in 4 GiB | Hundreds of page faults a second, and a third shed at 500/s. The process kept 1.1 GB after a load, as it did with 830,000 | 24 partitions instead of 16. The memory was not reduced |
| Searches were dear for minutes after a 108 s load, probably while a codebook moved | Dense search cost twice its settled figure, and applying and merging three times. The run above was also that soon after its load | A codebook [settles sooner](codebook-training.md) (236c069) |
| Gateways spent their cores on packets | 10,000 a second each way for 200 searches; Tidemark had a third of the CPU | Waves and polls slow with the number of partitions (86deda6) |
| Log nodes' links and cores, in a bulk load | 1.9 of 2 cores, and 105 MB/s into each | Nothing: 3 of them take 64,000 puts/s into each index, and 7 take 183,000 |
| `bench` asked eight gateways each second for every node's usage, and each part redelivered all of an interrupted run | The first from the code; the second cost two minutes | Fewer are asked, and one part redelivers |

Three of those changes are not proved. Pacing was measured only in a harsher test than the one that prompted it, where
partitions were left with two replicas, and that still shed half its searches. The run meant to compare the gateways' new
pace with the old was spoiled. And sharing each replica among five gateways instead of two (6bbac65) only matters at a size
whose results were lost.

## Small machines are the wrong shape

The aim was to keep 70% of the searches for each core that 64 cores give. We kept under 10%.

A thousand machines were affordable only with one core and 4 GiB each. That forces 24 partitions where large machines need two,
and a partition costs a search nearly as much at 830,000 documents as at several million: the top of a ranking is found
afresh in each. A third of such a machine also goes on writes, the tunnel and the system before any search, and a merge
has no other core to run on. Replicas were shedding at 60-70% busy.

So the figure compares two shapes of machine as much as two sizes of cluster. We did not run the fair comparison, many
8-core machines in two partitions, nor one-core machines at 64 nodes with the full corpus.

## The large run

Of 990 machines asked for in three steps, 213 never started, and could not be replaced. We grew a
running cluster, rather than risk starting all at once, and had 787. The last step took 20 minutes where we had planned on
10, which left about six minutes for measuring.

The nodes joined and filled. The command that was to time a new cluster of that size arrived after its start time. Then came a
run of 3,000 to 7,500 searches/s, with power loss and a cut planned under `tidemark check`. Access to the machines ended
before anything from it was fetched, so we do not know how it went. A run of 128 partitions on six 8-core machines was lost
with it, and so were the nodes' own records of the filling. Those two had finished minutes earlier: fetch each result as it comes.

## Wrong guesses

- **That a cluster had settled at a fifth of the cost.** One 10 s window showed 2,200 searches/s at a p99 of 100 ms. Four of
  the five load generators had already stopped or never started.
- **That a delete had gone unchecked.** `bench` flagged 201 answers at 80 million documents. Split by generator, all were one
  machine's searches against another's writes, late by at most 61 ms, and the reverse pair was early by 78. Their clocks had drifted
  past the 50 ms that `bench` assumes. It could work that out from its own records, and does not.
- **That 128 processes could be timed on one busy machine.** Their writes and idling alone took most of the cores that they got.

## Not built

- **A middle tier** for wide fan-outs. With 96 partitions, p99 was 109 ms without one, at a low rate.
- **Reranking in a round of its own.** At 128 partitions, scoring each one's candidates reads the token vectors of 1,536
  filings, where the final lists have at most 200. For full-length filings on disk, that round would pay.
- **Passing a copy on while it arrives.** Each generation of copies must finish before it can lend.
