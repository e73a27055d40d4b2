# One slow machine, and every write

## The problem

In [30 minutes on 64 cores](where-the-time-goes.md#after-the-changes), writes were acknowledged with a p99 of 2.2-5.6 s. Three machines each ran a log node and a gateway.
Their hosts took up to 62% of the cores, and disks hung for seconds. The log needs only two of three machines, so one bad one should have cost little.

## Method

Three "machines" of one core each ran a log node and a gateway, beside two shards, 30,000 stand-in documents and 60 searches a second.

| Fault | How it was made, on both processes of one machine |
| --- | --- |
| A hung disk | A preloaded library held every write and sync of a file for 2 or 4 s, with 5 s between |
| Stolen cores | SIGSTOP for two thirds of the time, 30 ms at once on average |

Each figure is from one run of 20 s, on a host whose other work kept its load at 100-200. Only large differences mean anything.

## Where an acknowledgement waited

| Cause | How we knew |
| --- | --- |
| **A batch with deletes waits for one disk: its gateway's,** which syncs the audit log | With a hung disk, p99 was 3.9 s, while storing took 3 ms and ordering 16. Every batch of the workload has deletes. A writer has one batch in flight and took gateways in turn, so all were caught within three batches. The gateway answered probes, so none left it |
| **Writers never learnt which gateway was slow** | The client timed only searches. A starved gateway kept a quarter of the batches, and took 216 ms over each for the others' 27 |
| **A starved leader stayed** | Ordering took 87 ms for 16 on every gateway, and single ticks up to 1.2 s. The rule for slow links goes by the quickest round trip, and a node sends its greetings only while it runs |
| The gateway's one thread stopped for each audit line, until the log's thread had written it | By reading. It stopped for 250 ms when the disk hung |

These were not causes.

- **The log's disks.** A batch needs two copies, and a leader commits on its followers' syncs. In the simulator, with any one log node's disk jobs taking up to 8 s, a put was searchable within 81 ms.
- **Shards' fetches.** The apply lag stayed under 150 ms with a starved log node.
- **The encoding threads' priority and number.** On a starved gateway every step slowed: preparing from 4 ms to 62, storing from 4 to 44, and ordering from 16 to 86. One core can't show whether a quarter of six is enough.

## What each change gains

Keyword batches, in ms. The hung disk had 3,000 writes/s an index, and the others 7,000. With no fault, p50 is 28 and p99 51-54, before and after.

| Fault | Change | Acknowledged, p50 and p99 | Searchable, p99 |
| --- | --- | --- | --- |
| A hung disk | None | 33, 3,883 | 4,014 |
| | The client copies a late batch to a second gateway | 35, 426 | 502 |
| A starved follower | None | 204, 1,028 | 1,106 |
| | The client times writes, and steers them by that | 34, 98 | 721, with the searches' own p99 at 358 |
| A starved leader | None | 268, 864 | 1,163 |
| | Steering | 122, 301 | 475 |
| | And the leader hands over, in two runs | 39-46, 227-255 | 309 and 836 |

The last row includes the first seconds of the fault, before the handover. No write took over 0.6 s to be acknowledged across it. Once, with the host's load at 240, a starved leader gave the old build a p99 of 6.4 s.

**Waiting for audit lines in the task showed no gain** with a busy loop on each machine's core: p50 was 164 and 177 ms before, and 150 and 266 after. It is kept since a hung disk no longer stops searches at a batch's line. Other lines still can, once, for 250 ms.

## Options

| Option | Verdict |
| --- | --- |
| Acknowledge deletes before their audit line is synced | No. A recovery makes lost seals again from that log |
| The gateway refuses once its sync has taken 0.3 s | It would help every client. But a lone gateway, or three on one slow store, would refuse what now only waits |
| Leave the slow gateway, as a silent one is left | When the log itself is slow, each attempt would throw away the last one's place |
| A copy, with the first attempt left running | Chosen. It waits for 0.4 s and for three times the other gateway's usual time, and ten batches earn one |
| Hand over by the mean round trip | A node that is stopped sends no greeting, so its own trips look quick. Not built |
| Hand over by the time that ticks take | A follower has no ticks to compare with |
| Add the lateness of a voter's timers to its round trip | Chosen. It needs no new message, and the old rule's margins keep equals from swapping. In the simulator three equally starved voters kept their leads for two minutes |

## What it costs, and what is left

- A batch that was copied may be in either commit, so the benchmark can't judge the answers in between. With a disk that hung for a third of the time, half of the sampled answers were undecidable.
- Only the Rust client's `deliver` sends copies, and not for a batch that waits until it is searchable. The Python client still waits out a hung disk, for 4 s, or 45 s at its last gateway.
- Two bad machines of three still slow every write.
- **None of this was timed on real machines.** SIGSTOP stops all of a process's threads at once, and a host takes cores one by one.
