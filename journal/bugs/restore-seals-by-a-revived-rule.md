# A restore sealed by a rule that a forced recovery had revived

## Found by
An independent test of the operator's tools.

## How it showed
A rule was lifted, a public filing of its docket arrived, and a backup was made. A recovery lost the lift. `restore --seals-from` that
cluster then sealed the filing, although nobody had confirmed the rule.

## Cause
A follower copied every rule that the cluster listed, even one whose lifting the backup had recorded.

## Fix
While rules are in doubt, one stays out of the backup if the backup has a record of its lifting and the cluster has lost that record. The next round after `seals confirm` adds it.

## Test
`backup::past_seals::a_rule_that_a_forced_recovery_revives_reaches_the_backup_only_once_it_is_confirmed`.

## Cost
None.

## What failed
Trusting any record of a lift would drop a standing rule whose filter was once sent to `/v1/receipts/withhold`. Refusing the restore would not help a follower.
