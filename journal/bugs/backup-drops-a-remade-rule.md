# A follower dropped a rule that had been made again

## Found by
An independent test of the fixes to restores.

## How it showed
A rule was lifted and made again, and a forced recovery lost both steps. The backup's next round had no rule, and nor had a restored cluster.

## Cause
The backup's rule gave way to the cluster's older one, which was then [left out as revived](restore-seals-by-a-revived-rule.md).

## Fix
The backup's rule gives way only to one that is copied. Until `seals confirm`, it stays as a lost rule.

## Test
`backup::past_seals::a_rule_that_was_made_again_stays_in_the_backup_when_a_recovery_revives_the_first`.

## Cost
None.
