# Seal rules, and seals across a restore

Veils and orders have since [replaced](seals-as-facts.md) the deletes that this design made of every match.

## The problem

A court seals a docket, not a list of ids. `seal --where` listed what the keyword index held and deleted that. Small inputs showed
four ways past it: a filing that reached the keyword index later, a hold on a revision from before the filing changed docket, a
restore from a backup whose follower had stopped within the hour, and a new cluster filled from the source.

Only the chosen options were built. The others were weighed by argument.

## Where a rule acts

| Option | Verdict |
| --- | --- |
| Searches exclude what any rule matches | Every search pays for every rule, and lifting one would unseal |
| Shards test puts as they apply them | A shard may apply a minute late, and a seal has to be in the commit record for the barrier to cover it |
| Gateways poll for rules, and the command waits out the interval | Rests on clocks: a paused gateway wakes with old rules |
| Gateways test puts, and the sequencer rejects an order that names other rules | Chosen. Each put lands before the rule, where the sweep finds it, or was tested against it |

The rules' version is the XOR of their hashes, not a counter. A forced recovery can take a counter back, and then one number
would name two sets.

The first plan turned every matching put into a delete for ever. That is wrong: writes may be duplicated, so a late copy of
revision 1 would destroy a revision 2 that had rightly left the docket. The gateway therefore looks up a matching put's filing first.

The sweep needs no cursor, since what it has sealed is not listed again. That also makes it resumable from any gateway.

## Revisions that only a lagging replica can show

The listing covers revisions that a kept or held commit can show. The wrong guess was that replicas agree on which those are.
A replica learns that a commit has expired when it applies the record, so one that lags still serves it. With one of two replicas
6 s behind and a hold just ended, a keyword read at the hold's commit returned the sealed docket's text after the seal had exited
with 0. The first test of this used a search and passed without any fix, because the dense commit had expired on both replicas.

| Option | Verdict |
| --- | --- |
| List every row that is still in a file | Depends on compaction, and hides a filing whose vector is still at the old revision |
| Expire commits when their record arrives, ahead of applying | An index that lags by a minute could serve nothing |
| Wait for every replica | One paused replica would stop a seal |
| Record the floor after each listing, and serve older views only from replicas that have applied that record | Chosen. Held searches may wait for one step of applying after a seal by filter |

## When a backup's seals are whole

Never, by its own evidence. A follower that ran to the last still misses its final second, and one that was stopped cleanly cannot
know what came after. Any threshold on age only chooses how large a leak passes in silence. So a restore either reads the old
cluster, before and after the copy, or takes the flag. Closing the old cluster to deletes would also prove it, but makes a
rehearsal destructive.

## An old `at` on a restored cluster

An `at` is three bare numbers, and a restored cluster passes through the same ones. They can be told apart only if they differ.

| Option | Verdict |
| --- | --- |
| Make the sequencer jump ahead | About fifteen places rely on consecutive commits, and rows store their births as 32-bit offsets |
| Start every cluster at a random number | Commits are promised to count from 1, and a restore comes after `init` |
| Add an offset at the gateway's edge | Chosen. It travels with the barrier, so no answer can use an old one |

The offset comes from the time of day, not from the backup's commits alone. The old cluster may have run on long after the backup,
and the same backup may be restored twice. Its price is that error messages and metrics from inside count from 1.

## In the simulation

The oracle of `tidemark check` knows every document, to check BM25, and a rule deletes at a commit that no client is told. So rules have a
load of their own under the same faults, judged only by the order of calls: what a swept rule covers is never shown, and what none can cover is shown at the end.
150 seeds made 3,398 rules and lifted 1,620, and none failed. With the sequencer's check of the rules' version taken out, 58 of 60 failed:
52 first showed a sealed filing, and 6 hid one that no rule covered.
