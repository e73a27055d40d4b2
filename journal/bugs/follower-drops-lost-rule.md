# After a forced recovery, the follower took a rule out of the backup

## Found by
An independent test of the known issues.

## How it showed
A recovery lost a rule that the follower had saved. The next round removed it from the backup, its last copy, and a restored cluster showed a filing of that docket, in 3 runs of 3.

## Cause
The follower replaced the backup's rules with the cluster's, so a lost rule looked like a lifted one.

## Fix
The backup notes the cluster's count of recoveries. Rules that go missing across a change in it are kept, and named by the commands, until the cluster has them again.

## Test
`backup::seals::a_rule_that_a_forced_recovery_loses_stays_in_the_backup`.

## Cost
A rule that was lifted between the follower's last round and a recovery is kept too.

## What failed
A gap in the log looked like the sign to use, but a follower that was merely away finds one too, and must then drop lifted rules.

An independent test of the fix found that it also kept a rule which had survived the recovery and was lifted later, so a restore revived it. The
record of the lift now removes it: `backup::replays::a_rule_that_is_lifted_after_a_forced_recovery_leaves_the_backup`. A rule that is lifted
before its sweep has ended leaves no record, and is still kept.
