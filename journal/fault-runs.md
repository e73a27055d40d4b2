# Fault runs up to 2dc3b9e

These runs found no violation, yet the next round of testing found dozens of losses and wrong answers in the same code.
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
