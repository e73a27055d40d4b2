# A rule made during a restore arrived as swept, and a match was shown

## Found by
An independent test of the operator's tools.

## How it showed
The backup had revision 1 of a filing, and the old cluster revision 2. A rule that matched only the first was made during
`restore --seals-from`. The new cluster listed it as swept and showed revision 1, in 3 runs of 3.

## Cause
The restore trusted the old cluster's sweep, which had seen other revisions than the backup has.

## Fix
A restore sweeps for each rule itself, on the new cluster's shards, before it marks it. It seals through the revision that matches.
That also covers the filings of an earlier, interrupted run, and those that writers have put meanwhile.

## Test
`backup::meanwhile::a_rule_that_the_old_cluster_takes_meanwhile_seals_the_restored_revisions`.

## Cost
One listing for each new rule and each partition that has filings.

## What failed
The first plan was to test the backup's files against the late rules. It would have missed what writers put during the restore.
