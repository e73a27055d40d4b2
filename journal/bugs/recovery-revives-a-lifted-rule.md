# A forced recovery brought a lifted rule back, which sealed public filings for ever

## Found by
An independent test of the known issues.

## How it showed
A rule was lifted while the later survivor was down. After the recovery the writers delivered 21 filings of that docket, and each was sealed for ever.

## Cause
The surviving log can't know of a lost lift, and a rule acted as soon as the index resumed, before anyone had looked at it.

## Fix
A recovery puts every rule [in doubt](../../docs/internals/forced-recovery.md#what-an-admin-must-vouch-for). A batch with a put that matches only such rules
gets 503, and the cluster can't be opened, until an admin has run `tidemark seals confirm`.

## Test
`forced_recovery::a_rule_whose_lifting_was_lost_seals_nothing_and_one_that_is_confirmed_seals_again`.

## Cost
One more step after a recovery of a cluster that has rules. An admin who confirms a rule that had been lifted still seals by it.

## What failed
Two designs were dropped before any code. Sealing only through the put's revision still loses that revision. Storing such puts and sweeping at the opening
writes sealed content to the disks, and seals just as blindly a little later.
