# Growing to 400 million documents

## The questions

The firm has 400 million filings. The largest corpus so far had 80 million, for 100 searches a second, and the largest split moved 60,000 filings.
One machine can't hold more than a tenth of the 500 GB, so these need many:

1. How long does it take to split partitions of 10 million documents, and what do searches and writes feel meanwhile?
2. Does a hold give the same bits across such a split, with nodes killed during it?
3. Does one copy of 400 million answer 1,000 searches a second under 30,000 writes a second an index, with p99 under 200 ms and recall of 0.95?
   Each search then waits for the slowest of 32 machines, and has no second replica to turn to.

The smallest cluster that answers them has 32 shards of 8 cores and 32 GB, and eight more during the last split.

## Loading in steps

A run's edits and deletes are a function of the corpus's size, and its new documents are numbered from there on. So a larger `--documents` can't follow a run.

| Option | Verdict |
| --- | --- |
| Allow a larger corpus only while no run has written | No writes during the splits, which is when they matter |
| A stream of events for each size, with numbers of its own | The checker would need every era's arithmetic |
| **Fix the final size at the start, and load a prefix** | Chosen. An edit or delete of a document that is not loaded yet simply outranks the later load. The checker changed by one line |

The price is that an early run's edits mostly add documents: the first made 25 million of 20. So the splits saw fewer replaced rows than a steady cluster has.

## The rehearsal

On one machine, 1.5 million documents went from 2 to 8 to 16 partitions, with the same kills. Everything passed. It gave two figures for the plan.

- **Brute force took 32 µs a document** for 525 answers, with a flat profile. That is 26 minutes of one machine for 400 million. Spreading it would need a round between its passes, for the word counts.
  Comparing with the cluster's own `exact` answers would not check the keyword stage. So it stayed as it is, and ran after the shards were gone.
- **Files took 1,850 B a document** with 8 token vectors of 4 bits, in partitions so small that dictionaries weigh much. We guessed 1,500 for large ones at 2 bits, which is 19 GB in 32 partitions, on disks of 24.
  It was 1,230, so 32 would have fitted. We still took 40, since all the machines were Zen 3, without AVX-512.

## The run

Nodes ran the release build of 5a15351e, and loaders the change that became 7d76f199. [sizing.md](../docs/sizing.md#400-million-short-documents) has the machines and commands. From the first node to the last measurement took 48 minutes and about 305 core-hours.

### Splits

Both ran under 300 searches/s, 30,000 writes/s an index and `tidemark check`, by the runbook. It lacked three small things: that one replica needs one child, what becomes of the old shards, and how long to expect.

| | 2 x 2 to 8 | 8 to 40 |
| --- | --- | --- |
| Documents | 21 million | 85 million |
| Faults | `kill -9` and a start 10 s later: a child at 17 s, its parent at 32 s, and at 54 s the log node that led the map and all three indexes | None. The split took the four surplus replicas, so each parent was alone |
| It ended after | 129 s. Six children were ready by 70 s; two of the killed parent's began again | 189 s |
| Searches that failed | 0 of 72,192 | 0 of 54,630 |
| p99 before; overall; in the worst 10 s, ms | 35; 75; 174 | 66; 172; 260 |
| Writes | Paused for 1.2-1.4 s at the leader's death | Acknowledged within 85 ms (p99) |
| `check` | Passed, with 9,698 answers | Passed, with 6,663 |
| 100 searches under a hold | 75 identical, and 25 identical but for deleted hits | 85 and 15 |

The held searches were keyword, dense, filtered dense, `exact` and all three stages, 20 of each, with all their candidates. The codebook was a trained one.

**We ended the second split's traffic too soon.** `check` stopped after 150 s and the searches after about 167, so probably neither saw the switch. The first split's switch was under both.

A parent lends to two children at a time at most, so the time grows with their number. The worst latency of the first split came after it, while the old shards copied whole children.

### Loads

| To | Shards | Gateways' cores; log nodes | Documents/s |
| --- | --- | --- | --- |
| 20 million | 2 x 2 | 16; 3 | 103,000, with the waits for codebooks |
| 80 million | 8, four of them doubled | 48; 7 | 378,000 |
| 400 million | 40 | 48; 7 | 348,000 |

The gateways were the busiest, at about 100 µs a document with the tunnel. That was not profiled. We had feared more waits for codebooks, but the largest is trained at a million rows, and children inherit it.
Each log node kept a level 3.7 GB.

### Searches at 400 million

All under 30,000 writes/s an index, in this order. These are all the runs that were made.

| Run | Offered a second | p50, p99, ms | Shed |
| --- | --- | --- | --- |
| A minute after the load, 20 s a step | 300 | 74, 196 | None |
| | 600 | 119, 319 | 0.3% |
| | 1,000 | 145, missed | 9% |
| 90 s, in which two shards began to be moved | 1,000 | 123, missed | 5% |
| **Five minutes, after the move** | **1,000** | **67, 186** | **0.03%** |
| 20 s a step, with `--phrases 0.15 --proximity 0.15 --snippets 0.5`, from a gateway's machine | 1,000 | 63, 124 | None |
| | 1,500 | 71, 131 | None |
| | 2,000 | 84, 161 | None |
| | 3,000 | 121, missed | 13% |

**The first runs failed with the shards a third busy.** `status` named the cause at once. One shard's `delay` averaged 60 ms and another's 17, where the rest had 6-8, and their hosts were taking 48% and 37% of their CPU.
Two loading machines became spares, and those shards were drained, which took under 160 s. In the five minutes, hosts took 2% from the median shard and 8% from the worst.
p99 was 99-169 ms in each of the first 17 windows, and over 200 in six of the last 13. So the goal was met narrowly, once, and by choosing machines. The first runs also had three times the merging, from the load.

**The run counts.** Brute force took 20 minutes and 5 GB on the loader's 8 cores, for 315 answers. None broke a promise, and all 60 keyword lists were exact.
Dense recall@100 was 0.982 unfiltered, 0.983 filtered and 0.980 for fresh queries, and at least 0.965 in each 10 s. The top ten overlapped the exact one by 0.996. The other runs had no brute force.

Not run at this size: real text, more than one copy, any fault, a backup or an erasure.

A search cost 2.2 ms for each partition of 10 million. Over one gateway's searches up to the move, it waited 18 ms for its wave, 21 for statistics and the barrier, and 42 for gathering.
Waves are 40 ms apart from 16 partitions on. With gateways a fifth busy, a shorter pace might take 10 ms or more off the median. It was not tried.

A few of the stand-in's phrases took 0.7-1.9 s at every rate, against a deadline of 2 s. We suppose that they are those of its commonest words, but kept no queries.

## 1,000 nodes

The eight old parents' machines ran a second, empty cluster during the last load. Six had 165 shards each, and two shared 5 log nodes, 5 gateways and `check`. It had 110 partitions of nine replicas.

| What | Result |
| --- | --- |
| From `init` until 1,000 nodes are ready | 11 s |
| Idle | The shards' machines were 80% busy, half of it in the kernel: 0.04 of a core and about 60 MB a shard |
| `check` for 150 s. At 40 s, 48 random shards, a voter and a gateway were killed. They started 45 s later, about half of the shards with empty disks | Passed, with 801 answers judged. Writes paused for 1.5 s at most. All 1,000 were ready afterwards |
| Searches in that check | p99 was near their deadline of 2 s throughout. Of those sent to gateways that were never killed, 63 of 590 failed. Some failed before the kills, when a host was taking 45% of the machine with three voters |

So the promises hold at that size, on saturated machines. The aim that an idle shard hardly wakes is not met.

## Rehearsing three copies

The next run was to load straight into 40 partitions of one copy, add copies, and then lose a shard, a gateway, the log's leader and a disk. It was rehearsed on one machine, with keys and TLS.

| Question | Answer |
| --- | --- |
| How many rows move to the last codebook? | One partition was loaded at a fortieth of 360,000 a second. Its fourth and last codebook came at 1.1 million rows, which moved in 13 s. Puts were never slowed |
| Are further shards dealt evenly, under `--replicas 1`? | Yes. 80 joined at once, and every partition then had three |
| Do the faults cost searches? | With 80 shards, a million documents and 60 searches/s, none of 3,670 was missed, and p99 was 171 ms. With 120 shards, 2.4 million and 200/s, the machine was overloaded throughout, and 3.5% were shed. Neither run broke a promise |
| How large are the records? | 16 MB for 100 s, or 2 MB with gzip |
| What does the report cost? | 24 µs a document, so 160 minutes of one core for 400 million. Its largest parts are splitting the texts, 35%, and making them up, 35%. Each text is read twice, since scores need the word counts, and we found no simple way around that |

With the samples taken out of the records, a report on 400 million gives latencies and misses in 36 s of CPU and 4.7 GB.

## Three copies, at 6,000 a second

[sizing.md](../docs/sizing.md#400-million-short-documents) has the result. The nodes ran a plain release build of a9a1fc69. These are all the runs that were made.

| Run | What happened |
| --- | --- |
| A first load, with a guided build | Stopped at 200 million, since [the compiler had broken it](guided-build-fault.md) |
| The load | 704 s, or 570,000 documents a second, through 7 gateways |
| One copy, half a minute later, 20 s a step | Of 4,000, 6,000, 8,000 and 10,000 a second it answered 3,550, 4,200, 4,535 and 4,544. A search took 34 ms of CPU |
| Two more copies | 118 of the 120 shards were ready after six minutes. The last was still filling as the warm-up began |
| Ten minutes, with four faults | None of 3,603,603 missed. It counts |

**Two copies or three?** By the mean, one copy needs 70% of its cores for 6,000 a second, so two might carry a loss. But one of the 40 machines took twice the others' CPU for the same work, and another lost a fifth to its host. Those
held the single copy to 4,500. A lone survivor would be such a machine one time in twenty, and there was budget for one try. So we took three, and did not show that two would fail.

A search took 37 ms of CPU, against 89 in 0.4.0 on Zen 3. The processors differ, so that is no measure of the code. [On like machines](scouts.md) it is 0.73 to 0.86 of 0.5.0's, where 0.65 was the aim.
Brute force took 22 minutes of 8 cores. All of this used about 550 core-hours, of which the broken build wasted about 90.
