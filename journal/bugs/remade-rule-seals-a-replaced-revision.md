# A rule that was made again after a loss hid a public filing

## Found by
An independent test of the runbooks.

## How it showed
The backup had a filing in a docket that it left long before the docket got a rule. The cluster was lost with the rule. After the restore, the writers delivered the correction,
and the admin made the rule within the minute, as the runbook says. That sealed the backup's revision, and with it the vectors or the correction.

## Cause
A seal by filter covers the revisions that can still be read. The replay had just replaced this one, so it was within the retention again.

## Fix
While the cluster is closed, a list of past revisions gets 503 until those that were lately replaced have expired, and `tidemark seal` waits. A revision that a hold keeps is then sealed as before.

## Test
`backup::corrections::a_lost_rule_that_is_made_again_just_after_the_replay_seals_no_correction`.

## Cost
Such a seal takes up to the retention longer, while the cluster stays closed. With a retention of over 90 s, the command fails and must be run again.

## What failed
Leaving those revisions out at once would show them to a search with `at` just after the opening. Refusing all earlier commits, as the end of a restore does, would end the holds that a recovery keeps.
