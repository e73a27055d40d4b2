# A restore withheld a cited revision that no seal had matched

## Found by
An independent test of recorded histories.

## How it showed
A receipt cited revision 1. The backup had revision 2, in a docket that was sealed once revision 3 had left it. After `restore --seals-from`, the receipt withheld its hit for good, while the old cluster showed it.

## Cause
The restore deleted a covered revision that no index of the old cluster still used. A delete binds all lower revisions, and receipts use those.

## Fix
It restores the old cluster's later revisions in that place, in all three indexes, and deletes nothing.

## Test
`backup::corrections::a_restore_under_a_seal_leaves_a_cited_revision_from_before_the_filing_matched`.

## Cost
Three commits for each such filing, 16 filings at a time. The backup's vectors of that revision stay on the disks until they expire.

## What failed
Only leaving the put out would keep its vectors. After a `--through` seal it would also show the revision to searches, if a writer delivered it again.
