# A restore left a covered revision readable at its own commits

## Found by
An independent test of the fixes to restores.

## How it showed
The old cluster got a rule during `restore --seals-from`. Afterwards, `at` and holds that named commits from during the restore showed a revision that matched.

## Cause
The restore replaces such a revision, since a delete would hide its correction. That assumed that no earlier commit is read, but requests with `at` were exempt.

## Fix
Once a restore has ended, a gateway refuses reads and holds at an earlier keyword commit. A hold without `at` is placed no earlier than the end.

## Test
`backup::meanwhile::a_revision_that_the_restore_took_back_cannot_be_read_or_held_at_its_commit`.

## Cost
Placing a hold passes a barrier. A keyword write that waits to be searchable just as the restore ends may get a 503 that says that it is saved.
The replaced revision is not sealed, so its bytes stay on the disks until it expires.

## What failed
Deleting the revision would bring back [the hidden correction](rule-seals-what-a-correction-uses.md).
