# A lift on a restored cluster withholds public hits from the old one's later receipts

## Found by
An independent test of the fixes to receipts.

## How it showed
After a restore, a rule was lifted on both clusters. The old one went on serving, and cited a public filing of that docket, which was then edited.
The new cluster withheld the hit from that receipt.

## Cause
A past seal [binds receipts by commit number](seal-misses-inherited-receipts.md), and all the old cluster's numbers are below the restored one's, even those that it gives later.

## Fix
No receipt cites a match while a swept rule stands. So `restore --seals-from` notes with each such rule the old cluster's newest commit, and a lift binds only that far.
The rule loses that number if it is made again, here or by an import with another date, since the old cluster may have lifted it and given receipts in between.

## Test
`backup::receipts::a_lift_of_a_restored_rule_binds_only_the_old_receipts_from_before_it_was_last_made`.

## Cost
The log's files are in format 5. A rule that an earlier version restored has no number, and its lift binds as before.

## What failed
Going by time again shows sealed content when the old clock is ahead, which is worse than a hit that is marked as withheld.

## Still open
A seal by filter that is made on the new cluster binds the old one's later receipts too: `seal --where … --through`, or a rule that is made and lifted there.
The test is `backup::two_clusters::a_seal_by_filter_on_a_restored_cluster_leaves_the_old_clusters_later_receipts`.

The new cluster sees the same in two histories: the receipt came after the seal, or it came before and the old clock was ahead. It must withhold in the second, so it does in the first.
Measuring the clocks' difference at the restore does not help, since either may be set later. Only a call to the old cluster at each seal would tell them apart.
