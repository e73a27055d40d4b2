# A forced recovery that named a former voter was accepted on a healthy cluster

## Found by
An independent test of the log.

## How it showed
With all three voters working, `force-recovery` through a node that had been off when it was replaced exited 0. That node began
a log of a higher era, and after a pause of the real leader it acknowledged 186 batches that were never applied.

## Cause
The guard asked only the members of the named node's own, old roster. It saw newer rosters in their answers, and counted those
rosters' members as absent without asking them.

## Fix
The guard asks every node that any answer mentions, until there are no new ones. An answer lists the log nodes on the node's
map as well as its rosters, so a former voter whose fellows are all gone still leads to the present voters. A new era is above
every era that was heard of. A leader that is found without a quorum is asked again after 1.4 s, so that a recovery which is run
at once after the loss does not take its group for a working one.

If the operator's machine can't reach the voters, the guard can't know. The log that is then forced gets no writes while the
voters work, because of [mandates](init-on-a-spare.md).

## Test
`one_log::a_recovery_that_names_a_former_voter_is_refused_while_the_present_ones_work` and
`one_log::a_log_that_was_forced_out_of_sight_of_the_voters_acknowledges_nothing`. Both fail with the checks taken out.

## Cost
The command takes up to 1 s more for each round of nodes that don't answer. Log nodes keep a small new file, `log-nodes`.

## What failed
The script that had found this later gave no verdict. It waited 20 s for a drained log node that was down to leave the map, which
[now takes 30 s](pause-cancels-a-drain.md) so that a restart does not cancel a drain. A shorter wait in the product would gain nothing that
`admin forget` does not give, so the script was wrong. `tests/bugs/fixed/force_recovery_not_refused.py` waits 60 s.

Once it ran, it showed a second fault. The command forced nothing, but then looked for stranded shards by a barrier through the former voter. It waited out
its timeout, and said that an index was still looking for its batches, as if a recovery had begun. The simulation's test calls only the guard, and the old
script read only the exit code. The barrier now goes to the map's voters, and the script reads the message.
