# After a restore, a rule sealed for ever a filing that had left its docket

## Found by
A review of the fix for late copies.

## How it showed
A filing arrives after the backup, moves out of a docket, and its first revision expires. Then the docket is sealed. The old cluster shows
the filing. On the restored one the writers deliver revision 1 again, and revision 2 was never shown.

## Cause
No tombstone tells of the expired revision, so the new cluster took it for the newest.

## Fix
On a restored cluster, a matching put seals only its own revision while the keyword index's source time is before the rule was made.

## Test
`backup::seals::writers_that_deliver_again_do_not_make_a_rule_seal_a_filing_which_had_left_its_docket`.

## Cost
Until then, a filing that matches and later stops matching is shown in its later revision.

## What failed
The held and deleted revisions, which decide for late copies, say nothing here. A cluster that is filled from the source after
`seals import` has no such sign, so it should get only each filing's newest revision.

An independent test of the fix found that a sweep still sealed for ever. The listing that sweeps use now counts each revision as
possibly replaced until the source time passes the restore.
