# Does any node's work grow with the cluster?

The aim is that no node's work grows with searches times machines. Before using real machines, the simulator ran the
real nodes at three sizes and counted their calls (`tidemark-sim growth`).

Every size has 8 partitions, 3 log nodes and 150 batches/s. One node in six is a gateway, each with 20 searches/s, and
the rest are replicas. Calls are made or served, and bytes sent or received, over 3 simulated seconds. Each figure is
the highest of any node in that role. These are counts, not timings: jobs take no time here.

| Nodes | Gateways, shards | Searches/s | Formed in |
| --- | --- | --- | --- |
| 61 | 10, 48 | 200 | 1.6 s |
| 252 | 41, 208 | 820 | 1.7 s |
| 1,001 | 166, 832 | 3,320 | 2.5 s |

| Role | Calls/s at 61 | 252 | 1,001 | kB/s at 61 | 252 | 1,001 | Connections at 61 | 252 | 1,001 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shard | 1,675 | 1,982 | 1,984 | 300 | 355 | 351 | 35 | 71 | 196 |
| Gateway | 2,336 | 2,291 | 2,284 | 605 | 576 | 568 | 92 | 108 | 108 |
| Log | 6,294 | 6,250 | 12,120 | 1,289 | 1,460 | 3,277 | 140 | 409 | 1,533 |

Shards and gateways are level. The relay tree holds the log nodes' reads at 3,450 calls/s from 252 nodes on.

A shard's connections rise with the number of gateways, but its calls don't. From the code, the cause is that every
gateway follows the same few replicas until enough are ready, and an unused connection stays open for 60 s.

## What does grow

A voter's work grows with the number of nodes, in two ways. The map's leader gets one heartbeat a second from each node.
And every voter answers every gateway's barrier, at a rate that depends on that gateway's load:

| Searches/s on one gateway | 20 | 150 | 600 |
| --- | --- | --- | --- |
| Its barriers/s | 40 | 152 | 85 |

The rate falls again at high load, since large waves start only every 12 ms. So it is bounded for each gateway, whatever
the searches. Still, 166 gateways would send each voter 14,000 to 25,000 barriers a second, and 50 would send 4,300 to 7,600.

Nothing was changed. A few busy gateways are cheaper than many quiet ones, and a barrier is answered from memory. If real
machines show it to matter, the next step is a wave pace that lengthens with the number of gateways on the map.

## Not measured

Memory for each role, since all the nodes share one process. More log nodes than three, more partitions than eight, and
hundreds of replicas filling from peers at once.
