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
A restore knows because the old cluster's sweep left no delete for it.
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

## Writers that deliver a history batch by batch
An old put that came before its replacement, in a batch of its own, still became a delete through its revision. That hid a correction
which kept the revision or the vectors, and withheld the filing's earlier revisions from receipts.

When that put arrives, the cluster has the same inputs as for a filing that has just entered a sealed docket, which must be hidden in every index.
So the decision has to wait, and the filing has to be hidden meanwhile by something that can be taken back.

During a replay the put now becomes a *placeholder*: a keyword put of that revision with no content. Being a put, it is ordered, replaced,
copied, backed up and recovered by the code that was there. The store hides a filing whose last keyword put is one. Gateways turn the placeholders
into deletes once `Replay::is_over`, so a filing that did stay in the docket ends as it did before.

Two cases needed no restore, only a writer that goes back:

| Case | Fix |
| --- | --- |
| The old put was below what all three indexes held. Its delete withheld earlier, public revisions from receipts | A replaced put is always dropped |
| The old put was a draft of the revision that is held | It is a placeholder if a watermark is from before the rule |

The tests are `backup::placeholders`, the store's `placeholders`, and `BatchByBatch` in `backup::histories`.

### Cost
- Segment files are version 4, which uses a spare bit of a row's revision. Nothing is migrated.
- A batch with such a put also waits until it has been applied. A replica that lags may show the filing's earlier, non-matching revision until it has applied it too.
- Until the seal, an erasure leaves the filing's vectors and earlier revisions. `erase --wait` says so, and fails.
- Until the seal, a follower and an export lack it. A restore of an earlier backup shows the earlier, non-matching revision until writers deliver again.
- A placeholder counts as an empty document in BM25 statistics. Under a hold from before it, the filing keeps its place among the candidates, and is left out of the page.

### What was rejected
| Idea | Why not |
| --- | --- |
| Drop the put, or seal only its content | A filing that did enter the docket would stay shown in its earlier revision, with the same text, and a new one would count as missing for good |
| Tell the two apart by watermark | It sets no upper limit on the age of its batch's puts |
| A tombstone that can be taken back | The gaps, merges, erasure, followers and the searches' cache of sealed rows all rest on seals that only grow |
| Hide the filing from a hold's ranking too | Replicas apply a placeholder at different times, so a cursor's later page could skip a hit |
| Seal in the commands that end a replay | There are five, and watermarks end one with no command |

## Still open
A writer that sends no watermarks repeats a draft under the revision of its correction, in a cluster that is not being refilled. Those are the
bytes of a second correction, which moves the filing into the docket, and no later moment is known at which to decide. The test is in `backup::known_issues`.

A dropped put leaves the vectors of its revision readable for as long as the filing uses them or a hold keeps them. That was looked into and left: nothing
says whether they were made for that revision alone, and a delete would take the public revisions below it too.

A sweep that runs before the writers have caught up, as that of an early `seals import`, still deletes through a revision that the index holds and that is about
to be corrected: `early_import_seals_moved_filing.py`. A placeholder is not enough there. The matching row is already stored, so holds and recent commits would show it
again once the correction had replaced the placeholder. No fix was built.
