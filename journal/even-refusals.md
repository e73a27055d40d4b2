# Why one gateway did the shedding

## The problem

Past capacity on 64 cores, one gateway of three refused 92,781 searches, and the others 542 and 543. The client had also sent that one half of the traffic.

## The cause

Each gateway scales what it lets in until the shards' queue has the length that it wants. Any split of the refusals gives that length, so nothing evens them.
Worse, the length falls from 90 ms to 35 as a gateway's **own** refusals last. The first to refuse thus holds the queue at 35 ms, where the others refuse nothing. The simulation shows it at once: shares of 34%, 0 and 0.

The client timed only answers. To it, refusing cost a gateway nothing, and spared that gateway's threads.

## Options

| Option | Verdict |
| --- | --- |
| A fixed curve from the queue to the share | Even with no messages, but a heavy overload then needs a queue of 90-145 ms, and every answer is late. Not built |
| Cut the length by the queue's own history | A queue of 40 ms means either no overload or a heavy one, so a gateway that joins late can't tell. Not built |
| Shards work out the share | They don't see what is refused. It needs new fields in every batch and slice. Not built |
| The client tries another gateway after a refusal | It helps one client, and triples the refusals under a real overload. Not built |
| **Gateways average their shares in pairs** | Chosen. Twenty small calls a second from each, and only while it refuses. It needs level 8 |

A gateway whose own threads are short must not make the others refuse, so a caller now has one share for each of the two queues, and only the shards' is averaged.
The Rust client counts a tenth more of refusals as a fifth more of time, so it leaves such a gateway.

## Measured

One shard had one core of a busy machine. Three gateways were offered a half, a quarter and a quarter of the searches, for 40 s, of which the last 20 count. Each cell is one run, and the shard's capacity differed between runs.

| Searches/s | Refused by each gateway, without the averaging | With it | p99 without and with, ms |
| --- | --- | --- | --- |
| 1,000 | 27%, 21%, 0.4% | 28%, 27%, 28% | 105-121; 90-100 |
| 1,100 | 55%, 0.7%, 1.8% | 4.8%, 4.8%, 4.7% | 104-111; 115-118 |
| 1,500 | 46%, 27%, 25% | 50%, 50%, 50% | 101-112; 116-145 |

These runs say nothing of the sum of the refusals. In the simulation, the shards stay full: at 120% of their capacity, 16.7% must be refused, and 17.0-17.5% were.

`overload::every_gateway_refuses_the_same_share_of_an_overload`, `gateways_refuse_evenly_beside_one_that_hangs` and the client's `searches_leave_a_gateway_that_sheds_them` were seen to fail without their fixes.

## A replica with room

Gateways shed by the shortest queue of a partition, so no change was needed. `nothing_is_shed_while_one_replica_has_room` now shows it, with two of three replicas at a quarter of their speed and 80% of what is left offered.
A replica that is out of the rotation for lagging does not count, since it lacks the commits that searches pin.
