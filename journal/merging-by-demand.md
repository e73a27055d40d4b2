# Merging by demand

**Problem.** A search went through some 22 keyword segments, most of them tiny. The growth of 7 had been chosen for 2,000 searches a
second on a replica, and we were aiming at 4,000 and more, each several times cheaper. A bulk load wants the opposite: as little merging as
can be. And on 64 cores, replicas made their large merges at the same moment, which broke the p99.

**Method.** The store's benchmark on an eight-core AMD EPYC virtual machine, with only the keyword stage searching, under the workload's writes.
Each figure is one run of one to three minutes, so large merges fall unevenly.

## What a segment costs

Every other search was made to skip the segments of under 30,000 rows, so both halves shared the machine and the minute. On 10 million real
documents, with seven searchers:

| Run | Segments skipped | All kinds, µs | Plain words, µs |
| --- | --- | --- | --- |
| 1 | 8.5 | 2,823 to 2,767 | 2,133 to 2,055 |
| 2 | 7.0 | 3,048 to 2,994 | 2,294 to 2,233 |

That is about 7 µs a segment. A merge under load takes 3-4 ns a byte, so a segment costs each search as much as merging 2,000 bytes.
A filter added to that: each segment parsed its dates, took a shared lock, and made six binary searches of its stored values. A filter is now spelled
once, and found through the start of every eighth value. That gain was not timed apart.

## The options

We simulated a partition of 10 million under churn. A level of merging was counted as 1.4 segments, which is about 3,000 searches a second.

| Policy | Segments in memory | Files | Times a row is rewritten | Cost |
| --- | --- | --- | --- | --- |
| Growth 7 | 5.6 | 13.7 | 5.6 | 27.1 |
| Growth 3 | 3.9 | 10.8 | 7.1 | 24.7 |
| Merge once searches have spent on a run what merging it costs, at its best setting | 4.6 | 11.6 | 7.2 | 26.3 |
| Growth 3, with files twice as large | 3.9 | 7.4 | 7.3 | 21.5 |

**We expected the third rule to win**, as it needs no constant but a segment's cost. It merges too early in pairs, and lost to a plain growth. What it does
well is follow the load. So the policy takes the growth that is best for the ratio of bytes written to searches since a run began, and uses
the third rule only for a small file that is stranded among large ones.

Larger files are the cheapest gain, but a merge needs room for its output, and a shard keeps only an eighth of its store free. So the cap went
from 10% of the store to 12%, and no further.

| Measured | Searches/s | Writes/s | Segments, mean | Merging, µs a keyword write |
| --- | --- | --- | --- | --- |
| Real text, 10 million, searches not counted | 1,700 | 15,000 | 21.7 | 10, in a minute with no large merge |
| The same by demand | 1,500 | 15,000 | 19.2 | 27 |
| … and new files merged beside a large merge | 1,900 | 15,000 | 17.4 | 40, while the load's eight files became four |
| Stand-in, 4 million | 5,300 | 6,000 | 11.9-13.2 | 40-45 |

Those runs counted a segment as 3,000 bytes, which was a guess, and spent more on merging than the segments saved. **At the right cost the whole gain is small:**
the sum is flat around its least, and five segments fewer are 35 µs of a search. The policy matters more at the ends. With no searches it
leaves out the merges in memory, and with no writes it ends at a few files.

With 2,000 bytes, and all three stages searching 8 million of the stand-in 2,600 times a second under 12,000 writes, merges and checkpoints took 23-32 µs a keyword
write in four runs of two minutes. They ended with 8 to 13 files. The searches' p99 was 3.8-4.0 ms in each, large merges included, and their longest was 89-200 ms.

## Garbage

The limit went from 15% to 10%, because [the disk](stored-sketches.md) needed it. By arithmetic a dead row's neighbours are then rewritten about four times and
not 2.3, which adds some 2 µs to the mean write. Searches sweep 5% fewer rows, which pays for that above about 1,500 real searches a second.
A limit that fell only under searches was built (`5a73e44`) and removed, since the disk's limit holds without them too.

## Large merges

| What disturbed searches | What was done |
| --- | --- |
| Replicas checkpointed at one pace, and every larger file is a whole number of checkpoints | Each draws its pace, within a fifth. Varying the growth would not do: 3.2 and 3.9 both wait for four files |
| A shard's three indexes merged at once | They take turns at merges of over 256 MiB |
| Checkpoints piled up behind a merge of ten seconds or more | A second job merges the keyword or dense files that are saved meanwhile |
| Sketches were made by the first searches of a checkpoint's file | They are stored |
| The first filter on a new file sorted its column, while others waited | The merge does that for the columns in use |

Replicas still meet by chance. The effect of these on a cluster's p99 was not measured apart.

## A dearer segment

A later profile put a keyword segment at 14 µs a search, not 7. Stores of 1.5 million real texts then ran side by side for 150 s on a busy Zen 5, with 2,250 writes and 280 searches a second, which is a shard's ratio on 64 cores.

| A segment counts as | Segments at the end | Keyword stage, µs | A keyword write with its merges, µs |
| --- | --- | --- | --- |
| 2,000 bytes | 13 | 567, 589, 645 | 40.5, 41.2, 41.9 |
| 4,000 | 11 | 560, in the first run | 40.5 |
| **8,000** | 9 | 537, 559, 581 | 42.2, 43.8, 43.5 |
| 16,000 | 10 | 546, 577, in the last two | 46.1, 45.6 |

So a search saves 30 µs or more, and eight writes pay 13-21 for it. Those microseconds should not grow with the partition, so at 10 million the net gain would be under 1% of a shard.
Files twice as large were left out. They need a larger reserve, and change nothing on the 24 GB disks of those cores.

Making a small segment cheaper failed. Among seven of 500 to 45,000 rows, looking words up took 8 µs of 111, and finalists about 30. Scoring every row of a segment under 1,500, 4,096, 8,192 or 25,000 rows
([patch](keyword-whole-segments.patch)) left a search of words in 5 million texts at 0.985, 0.983, 0.99 and 1.04 of its time, which is within that trial's bias.
