# A rule hid a public filing that had left its docket with the same revision or the same vectors

## Found by
Independent tests of restores, and of the operator's tools.

## How it showed
A filing's docket is corrected, under the same revision or in the keyword index alone. The old value expires, and then gets a rule, which rightly
seals nothing. After a restore of an earlier backup, or a late copy of the old put, the filing was gone, and delivering it again did not help.

## Cause
Every put that matched became a delete through its revision, which was thought to hide only what matches. But a delete binds
all three indexes, and every put of that revision.

## Fix
A put that is known to be replaced is deleted only if every index has a higher revision: `sealing::may_be_in_use`. Otherwise it is only not stored.
A gateway knows from what the index and the batch hold. A restore knows because the old cluster's sweep left no delete for it.
If the seal comes after the put was restored, the restore copies the old cluster's keyword put over it.

With `--seals-from`, a covered revision that the old cluster no longer uses is now deleted for a past seal too. It used to be left out, with
its vectors readable and the filing missing. Without the old cluster that remains: the vectors may be the filing's present ones.

## Test
`backup::corrections`, and `backup::meanwhile::a_seal_that_the_old_cluster_takes_meanwhile_hides_no_correction`.

## Cost
A filing that is left out counts as missing until it is delivered again. A restore reads the keyword files once more if a rule comes while it runs.
A copy under the same revision can overwrite a second correction that a writer saves in the milliseconds between the restore's look and its write.

## What failed
Restoring the keyword index last only shortens the time in which a seal finds its puts restored. Always copying the old cluster's
revision would show filings from after the backup, and need the old cluster.

## Still open
Writers that deliver the old put before its replacement, in a batch of its own, still cause a delete through its revision. That hides a correction
which keeps the revision or the vectors, and withholds the filing's earlier revisions from receipts. The tests are in `backup::known_issues`.

When that put arrives, the cluster has the same inputs as for a filing that has just entered a sealed docket, which must be hidden in every index.
Dropping the put would leave such a filing's earlier revision shown and its vectors on the disks, and it would count as missing for good.
A watermark can't tell the two apart, since it sets no upper limit on the age of its batch's puts. What is needed is a seal that can be
taken back: a keyword row that hides its filing until a later put replaces it, and that becomes a delete once the writers have caught up. That changes the shards' files and every read.
