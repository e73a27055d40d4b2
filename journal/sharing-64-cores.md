# Sharing 64 cores among the roles

## The questions

One 8-core shard with half of the corpus answered about 1,100 real searches a second, which stands for 3,300 on six. One machine of 32 cores cannot hold three copies, so it leaves these open:

1. What rate do 64 cores hold, with keys, TLS, three log nodes and a real network, and where does their CPU go?
2. Gateways and log nodes leave half of their 16 cores idle. Does a fourth pair of shards beside them add its share, or do they then stall?
3. How soon is p99 back after a shard, a gateway or a log leader is killed at that rate?

The smallest cluster that answers them is eight machines of 8 cores, and two more for the load.

## Method

20 million real documents and 30,000 writes/s an index, with keys and TLS. One machine of 8 cores was enough for the load. Each of the other eight has 32 GB of memory, and 24 GB free on a disk that reports 252.
Their hosts took 0-40% of the CPU, and each cluster had other machines. Every row is one run of rising rates, 30-50 s each, so it compares builds and does not count.

## Three faults that no smaller run had shown

| Build | Machines | It answers at most | p99 under 200 ms up to | CPU ms a search | CPU µs a write |
| --- | --- | --- | --- | --- | --- |
| afffe5e3, just after the load | Zen 4 | 2,460/s, falling to 650 as more were offered. Offered 1,500 afterwards, it answered 750 | Under 2,500/s | 16.0 | 310 |
| 9f4e8821, just after the load | Zen 5 | 2,430/s | Under 2,500/s | 15.7 | 152 |
| d92af2c8, after a restart | The same | 4,400/s | 3,000/s; 4,000 in two windows of three | 8.2 | 139 |

**Each checkpoint sized every dead row.** With under a twentieth of a disk free, a checkpoint asks how much room the next merges need. It summed the sizes of all three indexes' dead rows, and so read and verified
their files' offsets. These disks count as that full. Checkpoints took 104 µs a write, or 1.2 cores of each shard. A file now keeps a running sum, and they take 7-8.

**Each filtered search with no hits made a full count.** Its warnings ask whether any filing passes the filter. A count looks up every document that was deleted in the last minute, which is 180,000 a partition.
It showed as 33 µs of `read` for each write, since the report files that meter under writes. We had blamed the look-ups for rivals, and lost a round to that guess. A call graph of the soak's shard named it in a minute.
The question now stops at the first row, and `read` is 0.2 µs.

**The shards paged.** Each had 18.5 GB of files and 8.5-9.3 GB of its own, and took 200-1,300 major faults a second. Every fault made all searches verify their reads again.
After a restart they had 7 GB and no faults, so the third row is kinder than the first two.

The second row is our own mistake. The new call had the number of another, so every such search was tried again for 2 s, and replicas left the rotation. The router now stops at once on such a pair.

## A fourth pair of shards

d92af2c8, in turn on the same machines. Three always have the log nodes.

| Shards | Gateways | p99 at 2,000; 3,000; 4,000/s | It answers at most |
| --- | --- | --- | --- |
| On all eight | Beside the five shards that have no log node | 81-99; 95-101; 183 or more | 4,370-4,560/s |
| On six | On the other two, which stay half idle | 65-93; 69-102; 181-287 | 3,660-4,310/s |

The fourth pair adds about 8%, where its share is 33%. Each copy takes 1.3 cores for writes, and a gateway beside a busy shard answers later.

## With less memory

af9acae9 added [large blocks](large-blocks.md), the guard's witnesses, and keyword and dense gains of 4-14% each on one machine. On new Zen 5 machines, straight after a load, its shards held 6.9 GB and took no faults.
It answered at most 4,780/s, and went on doing so when offered 6,000.

| Offered a second | Answered | p50, ms | p99 in each 10 s, ms |
| --- | --- | --- | --- |
| 3,000 | All | 43-46 | 103, 102, 90 |
| 4,000 | 99.7% | 67-87 | 146, 266, 352 |
| 5,000 | 4,390 | 122-148 | Missed |
| 6,000 | 4,780 | 140-144 | Missed |

**The stages' gains did not show.** Keyword took 3.83 ms against 3.77, and dense 2.37 against 2.40. The machines and the stores' ages differed, so a gain of a few percent can't be told from none.

## Thirty minutes at 3,500 a second

The same cluster went on at 3,500/s. After 15 minutes it shed 21%. Files had grown to 19-20 GB and anonymous memory to 7.7-8.2, which leaves about 3 GB for a merge's output.
Five shards read 60-80 MB/s from disk, the three beside log nodes among them. Partition 0 had three of those five, with queues of 80-430 ms, while partition 1's shards had none and were 11-20% idle.
One shard was down to 2.7 GB of free disk and 29 keyword files.

**So memory is the next bottleneck, ahead of CPU.** Try, in order: keep a merge's output from evicting pages; keep the log's batches out of the cache; leave texts on disk by design; and shrink the table of cells.

## What 6,000 a second would take

Writes take 13 cores, and tunnels, the hosts and idle moments about 12. That leaves 39 at the highest rate, and about 31 while p99 holds. So a search must come from 8.2 ms to 5.2.

Three lines of work each tried for an hour to halve a part of the keyword stage without adding bytes, and gained a tenth at most: [words](keyword-fixed-costs.md), [paragraphs](keyword-paragraphs.md) and [conditions](glances-and-floors.md).

| Step | It might give |
| --- | --- |
| The packaged build's profile-guided optimisation, which these runs lacked | 0.7 ms |
| The whole heap in huge pages, where 55-64% is now | Unknown; the dense stage mostly waits for memory |
| Forward rows for conditions, which need a new format | 0.6 ms |
| Splitting each text into words once, and not on every copy and again at its death | 2-3 cores |
| Two partitions on machines of equal speed, with gateways apart | 5-10% |
