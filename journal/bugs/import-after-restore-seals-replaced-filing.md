# An import after a restore hides a public filing

## Found by
An independent test of the fixes to restores.

## How it showed
The backup had revision 1 in docket A. The old cluster had moved the filing to docket B, in the keyword index alone, and got a rule on A during the restore.
Within the new cluster's retention, `seals import` then sealed revision 1. That hid the filing's vectors, so searches missed it, while the old cluster still found it.
`seal --where docket=A --forever` does the same, and a hold placed during the restore keeps the window open.

## Cause
The restore replaces the covered revision, and [reads from before its end are refused](restore-keeps-a-covered-revision-readable.md). But a list with `past_revisions`
still reports that revision, and the import's sweep seals through it. Only the restore's own sweep spares it.

## Fix
None has been tried yet. The idea is to leave out of `past_revisions` the versions that were replaced by `restored_at.keyword`, since no read can show them,
and to end holds from before that commit.

## Test
`import_after_restore_seals_replaced_filing.py`, which is expected to fail.
