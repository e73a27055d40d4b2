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
A list of past revisions names the first commit that can be read, which is the restore's last, and leaves out what was replaced by then. So to every seal by filter,
those revisions have expired. The restore's own sweep lists no past revisions any more: it had spared only the backup's, and sealed one that a writer had delivered and replaced meanwhile.

A cluster takes no hold while it is restored. Such a hold could never be read, and kept the replaced revision on the disks through an erasure.

## Test
In `backup::meanwhile`: `an_import_after_the_restore_seals_no_revision_that_it_took_back`, `a_cluster_takes_no_hold_until_its_restore_ends` and
`a_rule_that_the_old_cluster_takes_meanwhile_spares_what_writers_have_replaced_in_the_new_one`.

## Cost
The call to the shards changed, so the protocol is 5. A hold that an earlier version placed during a restore stays until it is ended, and keeps those bytes.

## What failed
Having the sequencer end earlier holds was weighed. It changes what old ticks do, so it needs new rules for ticks, where a refusal needs nothing.
