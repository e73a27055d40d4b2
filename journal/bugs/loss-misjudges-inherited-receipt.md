# A loss judged an inherited receipt by another cluster's time

## Found by
A review of the fixes to receipts, with [three more such comparisons](times-of-two-clusters.md).

## How it showed
A restored cluster lost a redaction's seal, and writers delivered the redacted revision. A receipt of the first cluster, whose clock was 10 minutes behind, then showed the revision before it.
If that clock was ahead, a receipt from before the first backup withheld an edited public hit.

## Cause
A receipt from before the last commit that was kept needs only the cited revision or a later one. For an inherited receipt, that compared its time with one of the restored cluster.
It was wrong with right clocks too: a cluster whose writers are still catching up has never had what the old one cited a minute earlier.

## Fix
A restore notes the backup's commit times on the old cluster's key. A later loss goes by those, which are of the receipts' own clock.
The note is a loss that concerns no era, so the ring's format is the same and earlier versions pass over it.

## Test
`backup::receipts::a_later_loss_judges_an_inherited_receipt_by_the_backup_of_the_cluster_that_gave_it`, for a restore and for a forced recovery.

## Cost
After a loss, the receipts that the old cluster gave between its backup and the end of the move withhold the hits that have been edited since, also with right clocks.
Nothing records when the new cluster came to have those revisions. A key that an earlier version restored has no note, and is judged as before; a unit test of `Losses` that is expected to fail shows that.

## What failed
Two ideas were dropped unbuilt. Counting every inherited receipt as later than the loss would withhold each edited hit that the old cluster ever cited.
Measuring the clocks' difference at the restore holds only until one is set, and says nothing of writers that are behind.
