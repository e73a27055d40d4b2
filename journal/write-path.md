# Stalls, bursts and the cost of a write

## The stall

**Problem.** In two runs on real machines, writes to all three indexes stood still for 3-13 s, with no election. Nothing
timed the steps of a write, so there was nothing to read afterwards.

| Suspect | What we found |
| --- | --- |
| One slow disk, the leader's perhaps | No. With each voter's disk hung in turn in a simulation, the worst write took 1.2 s, and that was an election. So the cause had to strike two nodes at once. |
| A journal commit held up by an unlink | No. Those file systems have no journal. |
| Trimming | Likeliest. Every log node trims at the same commit, and each unlinked its emptied files in the task that appends, before the next append. The disks are mounted with `discard`: over 120 GB on three nodes, the device alone took 0.17-0.22 s a gigabyte. A replica that catches up frees as much as 4 GB of each index at once, which is 2-3 s. |
| Readers that catch up | Possible. They shared eight threads with the appends, and could take them all. |

Files now go in a task of their own, with rests, and readers get half the threads. The stall was never reproduced,
before the change or after, and trimming at the measured speed does not reach 13 s. So the cause is inferred, and each step
now logs when it takes half a second. In the runs afterwards, a bulk load among them, no log node logged one.

## A burst beside other indexes

**Problem.** A keyword burst should raise the other indexes' write p99 by under 20%. **It does not, on machines that are
already busy.** A p99 over 15 s rests on a dozen batches, and calm windows of one run differed by more than half, so the median
and p90 say more. Times are in ms from sending to acknowledgement, as p50 / p90 / p99; each row is one run.

| Cluster | Dense, calm | In the burst | Token, calm | In the burst |
| --- | --- | --- | --- | --- |
| One machine, 6 cores for log and gateway, no searches to speak of | 24 / 35 / 57 | 23 / 37 / 56 | 23 / 35 / 61 | 22 / 39 / 57 |
| Real machines, 3,500 searches/s, logs and gateways together | 34 / 45 / 56 | 54 / 81 / 147 | 60 / 72 / 85 | 88 / 124 / 255 |
| Real machines, 6,000 searches/s, each beside a shard | 41 / 61 / 125 | 58 / 99 / 283 | 62 / 87 / 201 | 84 / 141 / 324 |

With cores to spare there is no effect, so no queue, lock or connection couples the indexes. In the last run a log node went from
about 80% busy to 90%, and its tunnel from 0.6 of a core to 0.85. Dense's steps went from 3.7, 6.5 and 26 ms for preparing, storing and
ordering to 4.4, 11 and 37: the steps that cross the network grew, and the gateway's own work hardly did.

| Option | Verdict |
| --- | --- |
| Encode the burst at a low priority | Three alternating pairs on two cores showed nothing beyond their noise. Encoding is not the step that grows. |
| Other time slices or scheduling classes for the worker threads | In a test of one waking thread beside two busy ones, the mean wait for the core was 0.2-0.7 ms with ours, and no other was clearly better. |
| Hold the bursting index to twice its usual rate | Not built. It would fall over 20 s behind, and searches with a staleness limit would be refused, to save other writes 20 ms. |

## CPU

At 30,000 writes/s into each index, on one machine without TLS, a gateway takes about 0.7 of a core and three log nodes as much.
Half of the gateway's share is parsing and encoding. Four fifths of the log nodes' is in the network's threads.

| Change | Before, cores | After |
| --- | --- | --- |
| Gateway: vector instructions for base64, for checking vectors and for quantising tokens | 0.66, 0.72, 0.77 | 0.62, 0.63, 0.64 |
| Log nodes: following the records four times a second, not at each commit | 0.56, 0.68, 0.76 | 0.62, 0.62, 0.74 |
| Log nodes: one network thread for five | 0.61, 0.74 | 0.51, 0.58 |

The runs alternated, on a machine with a load average over 40. The second change removes about 400 calls a second but is
within the noise. The third was not kept: one thread would also cap a node in a bulk load, and put barriers behind batches.
