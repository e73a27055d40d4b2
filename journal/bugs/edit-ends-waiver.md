# An edit ended a waiver

## Found by
An independent test of [the fix for waivers after far seals](waiver-after-far-seal.md), which caused it.

## How it showed
A filing had 70 revisions, numbered 10 to 700, and was sealed through 699. The token index, which lacked it, was waived. One more edit ended the waiver,
and searches with a limit were refused. With 20 revisions the waiver lasted.

## Cause
Once any arrivals of a version were joined, all were distrusted. The waiver then had to reach the arrival after the first unsealed one, which was the new edit.

## Fix
Only the oldest 32 arrivals can be joined ones, so a seal above those is dated exactly. And a version is exact again at the first edit after they are all
deleted in its index, or sealed for every readable view.

## Test
`a_waiver_outlasts_edits_after_a_seal_between_two_of_many_revisions` fails without the fix. `the_latest_time_is_never_too_early_wherever_and_whenever_a_run_is_cut`
guards the other direction, from rows of segment versions 1 and 2 too.

## Cost
None that was measured. No format changed: the mark means what it did, and is set in more cases. Replicas may set it at different edits, as they learn at
different times that a seal is settled. One of them may then end a waiver that the other rightly keeps.

## What failed
The first try trusted the last 32 arrivals, since they are never joined. But 4dbb187 joined any of its 32, and its rows look the same. That would have made staleness too low.

## The second fix
Edits could still end a waiver once the first unsealed revision was among the oldest 32 arrivals. A row did not say which of those were joined, and two could be joined across the waiver's time.

A joined arrival now keeps its last time too, as a step of no revisions in the same list, so older rows read as before. And each index's log announces a waiver's time, across which the store joins nothing.
The run then always shows the highest revision that the waiver covers. The test is `a_waiver_lasts_until_its_highest_revision_is_sealed_however_many_edits_surround_it`.

| Rejected on paper | Why |
| --- | --- |
| Keep every arrival | A filing that is edited all day under a hold would write its whole history with each put |
| Send each waived filing's highest revision through the log | A waiver can cover millions of filings, and every entry would need room for it |
| Spare only the arrival after the present seal | It does nothing for a seal that comes after the edits. It is done as well, since it keeps `since` exact |

A waiver from 0.3.0 was never announced, so it needs to be granted again to gain this.
