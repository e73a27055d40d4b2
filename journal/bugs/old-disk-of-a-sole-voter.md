# One old disk of three forked the log, if the cluster once had one voter

## Found by
It was known from reading the code. An independent test of the log showed it on real processes.

## How it showed
The first voter returned with a copy of its disk from before `voters 3`, elected itself within 100 ms, and acknowledged writes.
About 60 of 195 seals were lost, and a shard stopped.

## Cause
A roll call asks the members of the replica's roster and whoever has called. For a sole voter that has just started, that is nobody.

## Fix
- A sole voter listens for 0.6 s before its roll call, and asks the log nodes that it knows of. It goes on asking those who call it.
- It waits until the log nodes that were up when its disk was written have answered, or a recovery is forced. Its log names the silent ones.
- No roster after a sole voter's can be committed without that voter. So one that learns of a later committed roster knows that
  its disk is old. It sets its files aside, since it may have made commits of its own, and is refilled as an empty node is.
- Other voters don't take such a node's log for the most advanced, however long it is. Nor does a barrier count its answer.
- If it goes on alone because it knows of none of the others and is cut off, [mandates](init-on-a-spare.md) keep clients from it.

- A disk from before the other log nodes joined names nobody to wait for. So shards and gateways store the latest rosters that their barriers
  have settled on, and remind those voters while the map has no leader. A sole voter that lacks such a roster stops and waits.
  A restarted gateway settles on no earlier roster either, so it acknowledges nothing even before the reminder arrives.

[A later fix](new-gateway-follows-old-disk.md) covers a new gateway while every node that has seen the later voters is silent.

## Test
`one_log::a_voter_whose_disk_is_from_when_it_was_alone_does_not_go_on_alone`, which fails with the fix taken out, and
`one_log::one_that_goes_on_alone_while_cut_off_acknowledges_nothing_and_then_rejoins`, which covers mandates.
`one_log::an_old_disk_that_starts_before_the_other_voters_waits_for_them` fails without the wait.
`one_log::an_old_disk_from_before_any_other_log_node_joined_waits_too` and `one_log::an_old_disk_that_has_gone_on_alone_stops_when_a_gateway_remembers_more_voters`
cover the reminders, and `one_log::a_gateway_that_missed_the_return_to_one_voter_does_not_stop_that_voter` their limit.

## Cost
A cluster with one voter restarts 0.6 s later, or 1 s if a seed is silent. If a spare stopped along with the voter, the voter
waits for it. An empty node at that address ends the wait, as does a forced recovery. Each shard and gateway has one more small file, and passes
four barriers a second while the map has no leader or the voters change.

## What failed
- The voters in each node's `membership` looked like enough for a reminder. They have no order, so a gateway that had missed `voters 1` would have stopped a sound cluster.
- The first fix went on after 1 s of silence, and this file claimed that harm then took two network cuts. An independent test of the fix
  needed none: after a power cut it started the old disk and the gateway before the other voters. A seal was acknowledged and lost.
- The first version asked the known nodes with an ordinary roll call, which carries the caller's era. A node that a mistaken
  recovery had left in a higher era would at its next start have made the real voters give up their logs. It now asks as an operator does.
- The second test at first passed with the fix taken out. It now cuts the gateway from the other voters for two seconds, so that the
  only leader in reach is the wrong one.
