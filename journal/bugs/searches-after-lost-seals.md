# A cluster that may have lost seals answered searches at once

## Found by
An independent test of the known issues.

## How it showed
A filing's seal was acknowledged by two voters, which were then lost. As soon as `force-recovery` ended, the filing was a hit, even with the seal's own
session. The same happened after `restore --accept-missing-seals`. Each showed in 3 runs of 3.

## Cause
The docs said to make the seals again before letting searches in, but nothing kept them out.

## Fix
The commit that resumes an index after a recovery also closes it, and so does a restore that may lack seals. Every barrier reports that. Routes that show
content check it before and after their own barrier, and `/readyz` fails, until an admin runs `tidemark open`. The opening names the closure's time, so a late
copy can't end a later one. A restore from a cluster that is itself closed stays closed too.

## Test
`closure::after_a_forced_recovery_seals_and_writes_work_but_analysts_wait_for_the_opening`, and
`a_restore_keeps_analysts_out_until_it_ends_and_then_if_seals_may_be_missing`.

## Cost
One more step after every forced recovery, also one that lost nothing. A key that may write can still read filings by id, since imports compare with them.

## What failed
Nothing else was tried.
