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
`an_import_that_waits_for_a_replaced_revision_seals_the_other_matches_first`. A further test found that eight waiting rules took all the import's turns. It now sweeps for every rule
before it waits for any, which takes 2 s for each eight that must wait: `seal_meanwhile::an_import_sweeps_for_every_rule_before_it_waits`.

Leaving those revisions out at once would show them to a search with `at` just after the opening. Refusing all earlier commits, as the end of a restore does, would end the holds that a recovery keeps.

## The same in an open cluster
`seal --where` did not wait there, even just after a replay, or if `open` was run while it waited. Nothing tells such a revision from one that was edited a moment ago.
But the two need not be told apart: a seal that waits ends as one that was made a minute later would, and it promises nothing before it exits.

So a cluster that has ever been refilled marks a listed revision as `expiring` if it was replaced within the retention and a delete could hide the filing.
The sweep and the command seal all else first, and then wait for those. A sweep now also looks past a full page of them, where an import's used to stop.
The tests are `a_seal_by_filter_just_after_…` and the two `a_seal_that_waits_…` in `backup::corrections`.

It costs such a seal up to the retention, during which searches with `at` can still show that revision. It lasts for the cluster's life, since nothing records when a replay ended.
The source time of the replacing commit would nearly say so, but not for writers without watermarks, nor for an import. Waiting in every cluster would slow the seals of those that never had a replay.

An independent test of that wait found two faults in it:

- A filing that came back to the docket during the wait was sealed through `--through`, which lost its public revisions. The command had kept only the ids that it waited for.
  It now keeps their revisions, and seals no further: `a_seal_that_waits_for_a_corrected_revision_goes_no_further_than_that`. It can't spare the filing, since a list gives only the last match, and a hold may keep the earlier one.
- The question left out the filings that would be waited for, and so could say "0 filings" before sealing one. It now names them: `the_question_states_what_its_table_does_not`.

No wait helps an import that comes before the correction, since the matching revision is then the current one: see [the related cases](rule-seals-what-a-correction-uses.md#related-cases).
