# Fault runs up to 2dc3b9e

These runs found no violation, yet later testing found dozens of losses and wrong answers in the same code.
They drew no slow disk during a recovery, no cloned machine, no disk in the wrong machine and no writer that lies about its watermark.

## On one machine

The [outside check](../tests/outside/README.md) shares no code with the server. It ran 16 processes with keys and TLS on
12 shared cores, with their data in memory: 5 voters, 9 shards in 2 partitions, and 2 gateways. It loaded 60,000 documents,
then made 1,000 changes a second in each index, and compared searches with brute force. Each run ended by killing every node.

```sh
python3 tests/outside/faults.py target/release/tidemark /dev/shm/run --large --logs 5 --shards 9 \
  --faketime libfaketimeMT.so.1 --seconds 540 --seed 3
```

| | 9 minutes, build 2982e0d | 15 minutes with seed 4, build a208251 |
| --- | --- | --- |
| Kills; pauses | 7; 5 | 12; 8 |
| Partitions, some one-way; slow links | 9; 3 | 15; 5 |
| Empty, old or damaged disks; damage under a shard left running | 16; 2 | 24; 3 |
| Changes of the clocks, by up to a minute | 18 | 31 |
| Searches and pages judged | 32,795 | 52,912 |
| Replays compared bit for bit | 6,766 | 10,432 |
| Acknowledged batches | 26,551 | 43,336 |
| Violations, or acknowledged writes lost | 0 | 0 |
| Mean recall@100, without and with a filter | 0.976, 0.989 | 0.979, 0.990 |
| Longest gap in searches | 15.7 s | 15.4 s |

The longest gap of the 9 minutes came when all voters were killed, and three kept down for 6 s. Build a208251 lacks one later fix, to staleness after clocks are set
back. One machine shows nothing of power loss, lost packets, or slow or full disks.

After a rolling upgrade from 0.1.0, searches that were first run when their hold was placed replay bit for bit on every
replica, before and after a new codebook. Of 1,200 that 0.1.0 first ran only after thousands of later seals, 12 approximate
ones differ: 0.1.0 let those seals widen the search.

## On 14 machines, before 0.1.0

The cluster was 14 virtual machines with keys and TLS on: 5 voters of 1 core, and 2 x 3 shards, a spare and 2
gateways of 2 cores. Their traffic went through tunnels that use the same cores. A fifteenth machine ran these two
commands side by side, while the faults were injected from outside:

```sh
tidemark bench run --documents 500000 --writes 1500 --searches 300 --seconds 2400
tidemark check --shared --duration 31m
```

| Run | 31 minutes, on an earlier build | 10 minutes, build 4d4e82c |
| --- | --- | --- |
| Power losses, which drop unsynced writes | 22 | 10 |
| Pauses | 11 | 1 |
| Partitions | 14 | 7 |
| Packet loss of 5-20% | 10 | 3 |
| Slow disks; full disks | 8; 11 | 3; 8 |
| Clocks a minute wrong | 12 | 5 |
| Old or empty disks; destroyed machines | 15; 2 | 5; 0 |
| Answers judged | 81,102 | 40,631 |
| Violations, or acknowledged writes lost, by `check` | 0 | 0 |
| Gap in writes; in searches, when all 14 then lost power for 7 s | 10.9 s; 17.6 s | 10.9 s; 14.5 s |

Service returned each time with no step but starting the nodes. In the shorter run the benchmark had ended just before
the last power loss.

The benchmark also judges staleness, against the writers' wall clock, and found it understated in 6,664 and 55,819
answers: by 2-23 ms in the examples that it printed. Setting the servers' clocks back after each skew had left them
behind the writers', the voters by about 130 ms in the end, and in those builds the writers did not report their lead.

Another run lost one node at a time, with 800,000 documents: each log node, three shards and a gateway, by power
loss, pause or a cut link.

| Lost | Searches | Worst p99 of a 10 s window | Longest gap in an index's writes |
| --- | --- | --- | --- |
| A log node, leaders included | None failed | 87 ms | 1.35 s |
| A shard | None failed | 87 ms | Under 1.35 s |
| A gateway | None failed on the other | 129 ms on the other | Under 1.35 s through the other |

A client pays for a gateway that goes silent. Given several, the Rust client and the commands probe one that has said
nothing for 50 ms, and go elsewhere after 50 ms more; writes wait five times as long. Give other clients short
timeouts. Before any fault, just after
the bulk load, 6 searches were refused as `overloaded`.

# Fault runs of 0.2.0

The [outside check](../tests/outside/README.md) loaded 3 log nodes, 6 shards and 2 gateways for 11 to 12 minutes, with one erasure after another, and then judged every
answer against its own model. The build was 255d95b.

- **On one machine,** with data in memory, it killed, paused and cut off nodes, and emptied, rolled back, damaged, swapped and cloned their disks. The first run had 8 quiet cores, and the second 32 busy ones.
- **On eleven virtual machines** of 1 or 2 cores, there were 9 power losses that dropped unsynced writes, 4 of them of every machine at once. There were also
  6 old and 5 empty disks, 5 pauses, 4 kills and 2 cuts, one of them one-way.

```sh
python3 tests/outside/faults.py target/release/tidemark /dev/shm/a --seconds 720 --seed 46 --erase-after 20
python3 tests/outside/faults.py target/release/tidemark /dev/shm/b --seconds 660 --seed 47 --erase-after 20 \
  --documents 20000 --changes 300 --faketime libfaketimeMT.so.1
python3 tests/outside/drive.py run.jsonl.gz --url … --seconds 720 --erase-after 25 --wrong-clocks
```

| | One machine, right clocks | One machine, wrong clocks | Eleven machines, wrong clocks |
| --- | --- | --- | --- |
| Documents at the start; changes a second | 60,000; 1,000 | 20,000; 300 | 60,000; 1,000 |
| Faults; changes of the clocks, by up to a minute | 52; 0 | 45; 23 | 31; 6 |
| Replacements of the cluster key | 1 | 2 | 2 |
| Acknowledged batches (promise 1) | 13,484 | 14,672 | 13,495 |
| Searches and pages answered (2 to 8) | 18,939 | 19,080 | 18,758 |
| Of those, with `total` and `facets`; with `sort` | 3,924; 1,846 | 4,067; 1,972 | 3,725; 1,924 |
| Receipts reopened (9) | 4,282 | 4,059 | 4,346 |
| Erasures begun and finished (10) | 5 | 6 | 5 |
| Ids, words and field values then found in files; of those, due to be erased | 28 million; 0 | 10 million; 0 | 20 million; 0 |
| Mean recall@100, without a filter | 0.990 | 0.995 | 0.989 |
| Stages overstated by a second or more | 0 of 21,121 | Not judged | Not judged |
| Other checks | 7.6 million | 5.4 million | 7.5 million |
| Violations of any promise | 0 | 0 | 0 |

Many of the faults go past the tables above, so searches went unanswered for up to about 30 s, and an erasure took up to about 200 s. These runs did not check:

- slow or full disks, or lost packets, which the [simulation](../docs/testing.md#the-simulation) does;
- vectors and compressed texts in files after an erasure, other than by their rows' ids, or the erasures that a cluster begins unasked;
- sentence and paragraph connectors, lists of sections and running headers, or counts on later pages;
- backups, restores and upgrades.
