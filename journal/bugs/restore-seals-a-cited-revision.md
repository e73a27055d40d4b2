# A restore withheld a cited revision that no seal had matched

## Found by
An independent test of recorded histories.

## How it showed
A receipt cited revision 1. The backup had revision 2, in a docket that was sealed once revision 3 had left it. After `restore --seals-from`, the receipt withheld its hit for good, while the old cluster showed it.

## Cause
The restore deleted a covered revision that no index of the old cluster still used. A delete binds all lower revisions, and receipts use those.

## Fix
If only a standing rule covers such a revision, the restore leaves it out of all three indexes, and deletes nothing.

## Test
`backup::corrections::a_restore_under_a_rule_leaves_a_cited_revision_from_before_the_filing_matched`.

## Cost
With `--seals-from` and any seal by filter, the keyword files are read once more, before the puts.

## Still open: a `--through` seal, a lifted rule, or a rule that comes during the restore
The revision is still deleted then: `backup::two_clusters::a_restore_under_a_past_seal_leaves_a_cited_revision_from_before_the_filing_matched`.
No rule stands behind the first two, so without the delete a writer that goes back before the backup would have the revision shown to searches.
In the third it is stored already. Only a delete or a later put keeps it out of sight, and a withheld public hit is the lesser harm.

Leaving the delete out was tried. The test above then passed, and `backup::corrections::a_revision_that_a_restore_left_out_is_not_shown_if_a_writer_delivers_it` failed:
a search showed the sealed revision. A fix needs a delete of one revision alone, which the log, the shards' tombstones, backups and exports would all have to learn.

## What failed
In b02cb80 the restore copied the old cluster's later revisions in that place. An independent test of that change found four faults:

| What the copies did | Why |
| --- | --- |
| **Were shown under a `--through` seal** that came later in the restore, or lost their vectors to a later rule | Only the backup's puts are tested against those |
| Were sealed by a rule that the old cluster had lifted | The lifts came last |
| Failed the restore if the old cluster sealed them meanwhile | The filing was gone between the look and the export |
| Took 16 s for 3,000 tiny filings, against 0.5 s | Each took three exports and three commits |

So that was undone. One copy remains: the keyword put of a filing whose seal came during the restore, and which still uses the backup's revision.
The lifts now come before it (`backup::meanwhile::a_correction_that_the_restore_copies_meets_no_rule_that_was_lifted_meanwhile`), and a failed export is followed by a second look.
[A second run](second-run-copies-too-early.md) made that copy too early.
