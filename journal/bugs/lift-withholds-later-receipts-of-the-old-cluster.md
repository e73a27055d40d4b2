# A lift on a restored cluster withholds public hits from the old one's later receipts

## Found by
An independent test of the fixes to receipts.

## How it showed
After a restore, a rule was lifted on both clusters. The old one went on serving, and cited a public filing of that docket, which was then edited.
The new cluster withheld the hit from that receipt.

## Cause
A past seal [binds receipts by commit number](seal-misses-inherited-receipts.md), and all the old cluster's numbers are below the restored one's, even those that it gives later.

## Still open
The test is `backup::known_issues::a_lift_on_a_restored_cluster_leaves_the_old_clusters_later_receipts`. These ways were weighed, and none was built:

- Going by time again shows sealed content when the old clock is ahead, which is worse than a hit that is marked as withheld.
- Going by time for restored rules alone needs to know which those are. Only their dates say so, by the other cluster's clock.
- A restored rule could keep the old cluster's commit number at the restore, and its lift bind only that far. That changes the log's format, and does
  not help `seal --where … --through`, which has no such number.
