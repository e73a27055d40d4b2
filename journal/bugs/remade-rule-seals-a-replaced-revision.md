# A rule that was made again after a loss hid a public filing

## Found by
An independent test of the runbooks. A test of the first fix found the same in an import.

## How it showed
The backup had a filing in a docket that it left long before the docket got a rule. The cluster was lost with the rule. After the restore, the writers delivered the correction,
and the admin made the rule within the minute, as the runbook says. That sealed the backup's revision, and with it the vectors or the correction.
In a move to more partitions, `seals import --caught-up` did the same just after the writers had caught up. That cluster is open, and the first fix waited only in a closed one.

## Cause
A seal by filter covers the revisions that can still be read. The replay had just replaced this one, so it was within the retention again.

## Fix
While the cluster is closed, a list of past revisions gets 503 until those that were lately replaced have expired, and `tidemark seal` waits. A revision that a hold keeps is then sealed as before.
The sweep of an import waits in the same way in any cluster. Its deletes and rules are in force meanwhile.

## Test
`backup::corrections::a_lost_rule_that_is_made_again_just_after_the_replay_seals_no_correction` and `an_import_just_after_the_replay_seals_no_correction`.

## Cost
Such a seal takes up to the retention longer, and so does such an import. With a retention of over 90 s, the command fails and must be run again.

## What failed
At first one such revision held up the import's whole sweep, and an independent test found the rule's other matches shown meanwhile. They are now sealed first:
`an_import_that_waits_for_a_replaced_revision_seals_the_other_matches_first`.

Leaving those revisions out at once would show them to a search with `at` just after the opening. Refusing all earlier commits, as the end of a restore does, would end the holds that a recovery keeps.

## Still open
`seal --where` in an open cluster does not wait, even just after a replay, or if `open` is run while it waits: `backup::known_issues::a_seal_by_filter_just_after_the_replay_seals_no_correction`.
Analysts can read the replaced revision there, and nothing tells it from one that was edited a moment ago, which a seal must hide at once.

No wait helps an import that comes before the correction, since the matching revision is then the current one: see [the related cases](rule-seals-what-a-correction-uses.md#related-cases).
