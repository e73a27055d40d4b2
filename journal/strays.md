# Shards and copies that return from a lost history

Two leads of 0.4.0 and one known issue concerned disks that return after a forced recovery. Each was first shown in the simulation, and two had a sibling that nobody had suspected.
Only the chosen options were built.

## A shard passed over writes below its own numbers

A replica goes past a recovery by asking for the records after its last commit. That assumes it has all that the log has kept below that number, which is false once it has passed a recovery that was then lost.

| Story | What happened |
| --- | --- |
| A shard passes two recoveries, one of them only a batch given up. While it is down, another voter is recovered, takes writes, and has a further recovery | The shard became the basis without those writes, and a deleted filing was back. The last recovery had named a time after them |
| The same, without the further recovery | It waited in silence for the log to reach its number |
| A recovery is forced on a voter that was behind, as was the shard. Then a better disk turns up, and a second is forced on that | The second named the later time, and kept the holds up to it. The shard had skipped all between the two |

| How to tell such a *stray* | Verdict |
| --- | --- |
| Its number is above the log's ([an earlier patch](bugs/shard-ahead-of-the-log.patch)) | It misses the first and third stories, where the number is among a recovery's lost ones, like any replica's that was ahead |
| Its last commit time is before the log's last kept one | It trusts the clocks of two histories, and misses the third story |
| **The store lists the recoveries that it has passed** | Chosen. It is one small file, which needs no change to manifests |

| What a stray does | Verdict |
| --- | --- |
| Applies the missed records under unused numbers | They may be trimmed, and holds on them would be answered from rows born later |
| Declares the loss itself | A peer that is down for ten seconds would cost the whole cluster its holds |
| **Hands over and copies a peer. With none, it waits for `force-recovery`** | Chosen. That recovery counts all that it lacks as lost, so the times, the holds and the refusals of `at` are right |

`RecoverAgain` would have served the first two stories, but it reaches back only to a recovery that the log knows. The third needed the order `NoteLack`, and so formats 8 of the protocol, Raft and the sequencer.

The cost is a barrier and three calls whenever a store opens, and every 4 s while an index sends nothing. The rule goes by numbers, so it also asks for a further recovery if the skipped commits were empty.
A store that an earlier release left has no list until it first opens, and its numbers are then believed.

## A kept copy was removed unread

A retired parent's disk had ten deletes and ten puts that the recovery had lost. It returned, and was removed 5 s after the children were ready. The copy that a trade leaves took the same path.
Now every kept copy is compared with the log's recoveries before it goes, from its manifests alone. One that has missed any is opened where it lies, and hands over like a replica.
It needs no parcels, since no trimming waits for it. The cost is the memory of a second open store meanwhile, and that no copy is removed while an index has no leader.

Such a copy can't follow the log, so after a missed erasure it now goes once its partition has one ready replica. Before, its shard stayed out of service until there were two.
Two shards that each owe a handover and an erasure, and are each the only replica that the other must compare with, would wait for each other until a third is ready. That was reasoned, and not tested.

## A node took a forced log for an old disk

Nodes remember the latest voters that they have seen, and follow no log with earlier ones. After two lost recoveries a third begins era 1, and the shard had seen era 2: that was the known issue.
It took less than that. Two recoveries of the same era are ordered by their first entries, and so by the voters' addresses. Forcing on `log1` and then on `log0` stopped every running shard and gateway, and the tests had always used the other order.
The test for that then failed in the usual order too. Both histories' maps had reached the same version, so no running node fetched the new one. A node now fetches it whole if the era has changed, or its leader is not among its voters.

| Option | Verdict |
| --- | --- |
| The command begins an era above all that nodes have seen | It can't ask a node that is down, which is the case in question |
| The node forgets by itself | The same messages reach it from a rival log, or from an old disk of an earlier forced one, while its true voters are only away |
| **The node is a stranger, and forgets once it is adopted** | Chosen. The command adopts the nodes that are calling, and a later one logs that it needs `tidemark admin adopt` |

## Tests

`strays` and `kept_copies` in the simulation, `an_unerased_copy_that_meets_a_forced_recovery…` in `placement`, and the unit test of `ancestry.rs`. Each simulated story fails without its fix.
