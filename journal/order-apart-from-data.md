# Order apart from data

## The problem

A search reports one commit for each stage, and a batch must land whole. So each index needs one sequence of
commit numbers across all its partitions. Each also takes 30,000 writes/s, about 20 MB/s, and should take five
times that on a large cluster. Between test machines, a prototype measured 40-90 MB/s on one link.

## Options

| Option | Verdict |
| --- | --- |
| A Raft group for each partition, carrying its data | Not built. A commit becomes a vector with an entry per partition, and a batch that spans partitions needs a second protocol to be atomic. |
| One Raft group for each index, carrying the data | Built as a timing (commit 48ed67c, `examples/through_raft.rs`). Every byte leaves the leader twice, however many nodes there are. |
| Store batches on any three log nodes, and order only their ids through Raft | Chosen. Scalog and WarpStream have the same shape. |

## Measurements

One process held all nodes and the writer, on four cores of a shared machine whose load average was 30-45. Batches
had 120 puts of 800 bytes; the chosen design's also had 30 deletes. Runs of 10 s alternated, three of each. The
Raft timing was favoured: it proposed on the leader itself, so its leader's traffic leaves out the way in, and it
made no paced commits.

| Writes/s | Design | Acknowledged p50, ms | p99, ms | Cores | Busiest node, MB/s |
| --- | --- | --- | --- | --- | --- |
| 30,000, on disk | through Raft | 3.8, 4.3, 3.9 | 144, 53, 145 | 0.79-0.86 | 41 |
| | apart | 19.1, 18.5, 19.3 | 35, 35, 35 | 0.76-0.86 | 21 |
| | apart, with 8 partitions reading | 20.6, 18.9, 17.5 | 38, 34, 30 | 0.79-1.03 | 31-34 |
| 150,000, on tmpfs | through Raft | 1.3, 1.6, 5.9 | 34, 30, 50 | 1.6-2.1 | 204 |
| | apart, 3 log nodes | 16.6, 14.3, 26.9 | 38, 25, 600 | 1.6-2.3 | 104-105 |
| | apart, 9 log nodes | 16.0, failed, 20.8 | 71, failed, 177 | 1.7-2.2 | 38-40 |

Raft alone is quicker at the median and costs the same CPU. Most of that gap is the 20 ms pace of commits, which
shards need under either design. What decides is the last column: at 150,000 writes/s a Raft leader needs two to
five links' worth, while the busiest of nine log nodes fits in one. To repeat the chosen design's rows:

    cargo run --release -p tidemark-log --example throughput -- --rate 150000 --log-nodes 9 --partitions 0 --dir TMPFS_FOLDER

## What it costs

- Batches that are stored but never ordered. They expire by commit number, which no clock can bend.
- Repair, which Raft would have given for free. It became one rule that each node applies to itself: fetch the
  batches that belong here and are missing.
- Deletes go through Raft and stay in the sequencer's memory until trimmed, so that sealing never waits for a batch.
  While shards cannot checkpoint, that grows by 24 bytes a delete. Unbounded, it filled the disk's reserve, after
  which not even the trimming could be committed. Spilling them to files would need the same full disk, so past a limit
  they are refused.

## What went wrong

- **Overload fed itself.** The failed run above lost its leader for 10 s. It repeated every time on one core, which
  is about half of what that load needs: slow calls were hedged, the hedges slowed the rest, and Raft's heartbeats
  timed out. A client now keeps 12 MiB and 256 orders in flight and queues the rest. On one core, side by side, the
  old client failed three runs of three; the new one saved every write in all three, with p99 of 6-7 s.
- **Slack by age.** Trimming first kept commits younger than 30 s. That protects nobody if checkpoints are rarer than
  that, so the 30 s now start when the last live replica has checkpointed the commit.
- **Retention from the next commit's stamp** would be too short by however long that commit took to commit. It is
  counted from the stamp after that, and a property test gives commits random delays.
- **Holds listed from one index.** A hold that had reached only that index looked real. Now only holds that all
  three have are listed, and parts are swept.

## The batch layout

A table of slots in the header would let a reader check its slice, but all 128 partitions of a large cluster would
each fetch the whole table. With the workload's batches that is more than a partition's own puts. Run headers that
chain cost 16 bytes for each occupied slot, and a reader needs only its own and one more. This was reckoned, not timed.
