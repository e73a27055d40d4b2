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

## What is left
If a seal falls between two revisions, and the first unsealed one is among the oldest 32 arrivals of an inexact version, edits can still end the waiver. A recent
revision gets there after 33 more edits, if none comes once the seal has settled. A row from 0.2.0 starts there. This only overstates, and waiving again mends it.
A row does not say which of those arrivals were joined, so trusting one could make staleness too low. `many_edits_end_waiver.py` shows it.
