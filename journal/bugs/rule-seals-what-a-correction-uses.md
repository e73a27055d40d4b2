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
A put that is known to be replaced is only not stored.
A gateway knows from what the index and the batch hold. A restore knows because the old cluster's sweep left no delete for it.
If the seal comes after the put was restored, the restore copies the old cluster's keyword put over it.

With `--seals-from`, a covered revision that the old cluster no longer uses is left out of all three indexes. It used to be left out of one, with
its vectors readable and the filing missing. Without the old cluster that remains: the vectors may be the filing's present ones.

## Test
`backup::corrections`, and `backup::meanwhile::a_seal_that_the_old_cluster_takes_meanwhile_hides_no_correction`.

## Cost
A filing that is left out counts as missing until it is delivered again. A restore reads the keyword files once more if a rule comes while it runs.
A copy under the same revision can overwrite a second correction that a writer saves in the milliseconds between the restore's look and its write.

## What failed
Restoring the keyword index last only shortens the time in which a seal finds its puts restored. Always copying the old cluster's
revision would show filings from after the backup, and need the old cluster.

A replaced put that arrives at a gateway was at first still deleted once every index had a higher revision. That withheld the filing's earlier, public revisions from receipts.
It is now always dropped: `a_late_copy_of_a_matching_revision_withholds_no_earlier_one`.

## Still open: writers that deliver a history batch by batch
An old put that comes before its replacement, in a batch of its own, still becomes a delete through its revision. That hides a correction
which keeps the revision or the vectors, and withholds the filing's earlier revisions from receipts. So does a repeated draft of the revision that is held.
The tests are in `backup::two_clusters`.

When that put arrives, the cluster has the same inputs as for a filing that has just entered a sealed docket, which must be hidden in every index.
So the decision has to wait, and the filing has to be hidden meanwhile by something that can be taken back.

### The attempt that was undone
In e577cd0, such a put became a *placeholder*: a keyword put of that revision with no content. It hid its filing until a later put replaced it, and gateways
turned what was left into deletes once the writers had caught up. Being a put, it was ordered, copied and backed up by the code that was there.
That fixed the three tests, and passed the simulation's scenarios and a hundred cluster tests. An independent test on real processes then found eleven faults, eight of them within ten minutes:

| What the placeholders did | Why |
| --- | --- |
| **Showed a sealed filing** when one replica died and the other lagged | A replica notes deletes ahead of its puts, and the barrier waits for those alone |
| **Showed it after a restore** with `--seals-from`, a follower or an export, with no fault | Those carry deletes and rules, and the backup's earlier revision matched no rule |
| **Let `import --redact` bring back the unredacted text,** and `--blank-vectors` overwrite real vectors | A read could not tell hidden from sealed |
| Gave a held search no hits out of 50 | Hidden filings kept their places among the candidates |
| Understated staleness, in two ways | A placeholder hid that its public successor was missing, and lent that successor its own time under a waiver |
| Changed the order of public filings | Each counted as an empty document in BM25 |
| Made searches 25 times as slow, with 300,000 of them | Each left a gap that every view walked |
| Kept the filing from being erased for as long as one writer was stopped | The replay never ended |
| Still sealed the corrections if the rule was lifted first | With no rule left, the replay counted as over |

Several looked easy to mend. We did not try, because of the restore and the held search. To carry placeholders, followers and exports need entries that can be withdrawn, or else
must turn them into deletes, which is the old bug again. To give up their places, they must leave a pinned view's candidates and come back, while cursors, holds and the cache of
sealed rows all rest on seals that only grow. The old bug hides a filing that one put with a higher revision brings back. The new ones showed what a court had sealed. So we went back.

### What was rejected on paper
| Idea | Why not |
| --- | --- |
| Drop the put, or seal only its content | A filing that did enter the docket would stay shown in its earlier revision, with the same text, and a new one would count as missing for good |
| Tell the two apart by watermark | It sets no upper limit on the age of its batch's puts |
| Close the cluster while any such put awaits its decision | One put would stop all searches until every writer has caught up, which after an import only an admin can say |

### Related cases
A dropped put leaves the vectors of its revision readable for as long as the filing uses them or a hold keeps them. Nothing
says whether they were made for that revision alone, and a delete would take the public revisions below it too.

A sweep that runs before the writers have caught up, as that of an early `seals import`, deletes through a revision that the index holds and that is about
to be corrected: `early_import_seals_moved_filing.py`. Placeholders did not cover it either. The matching row is already stored, so holds and recent commits would show it
again once the correction had replaced the placeholder.

### An early import that refuses
Tried, and not kept. Without `--caught-up`, the import saved its deletes and rules, and then failed in place of sweeping if a filing still matched. On real processes that
mended the bug: the edit arrived, `--caught-up` sealed what was left, and both clusters showed the moved filing.

But a second filing was in the sealed docket, and had reached only the new cluster. Searches showed it until the import was run with `--caught-up`, where today's import hides it.
Three tests in `seal_rules` have such a filing, and failed. So would a script that follows 0.2.0's runbook, which has no such option.

No narrower refusal or wait avoids that. The two filings give the new cluster the same inputs: revision 1 in all three indexes, a rule that matches it, and no delete in the file.
One must be hidden when the import ends, and the other shown once its edit has come. A delete of revision 1 fails the second, and anything less fails the first, unless it hides and can be
taken back, as the placeholders did. An export that listed the old cluster's revisions would tell them apart, at a line for every filing. Even then the moved filing's
matching revision would be shown until its edit came, though the old cluster withholds it.

The harm that stays can be seen and mended. `staleness missing dense` lists the filing once its edit has come, and its vectors bring it back if they are put under the edit's revision.
