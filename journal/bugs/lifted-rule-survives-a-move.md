# A rule that was lifted during a restore went on sealing in the new cluster

## Found by
An independent test of the operator's tools.

## How it showed
A rule was lifted while `restore --seals-from` ran. The new cluster kept it, and sealed for ever a filing that the old one showed, in 3 runs of 3.

## Cause
The restore's last step only added rules.

## Fix
It lifts the rules that it restored earlier and that the old cluster no longer has. `seals import` lists the rules that its file lacks.

## Test
`backup::meanwhile::a_rule_that_the_old_cluster_lifts_meanwhile_is_lifted_in_the_new_one`.

## Cost
None.

## What failed
A lift after the restore has ended can't be carried over in time: the two clusters are not linked, and the filing is sealed on arrival,
before any later import. The new cluster receives the same messages whether or not the rule was lifted, and must hide the filing if it was not.
Hiding it without a delete would leave the new cluster's rules weaker than the old one's for good, and asking the old cluster at each match would
make writes depend on a cluster that is about to be stopped. So this stays open, and the runbook says to lift on both. A second run of a restore can't tell a rule that was lifted between the runs from
one that was made in the new cluster, and keeps it.

An independent test of the fix showed that this loses later filings. A restore now also lifts a rule that is older than a
lift of its filter which the backup records. Only a rule that was lifted before its sweep ended is still kept.

A second look at the argument found it sound as to what is shown: with the same messages, the new cluster must hide the filing. It need not hide it for good.
A seal that can be [taken back](rule-seals-what-a-correction-uses.md#still-open-writers-that-deliver-a-history-batch-by-batch) would let a later import of the lift, and a new delivery, bring the filing back.
