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

