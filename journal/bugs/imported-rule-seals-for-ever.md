# An imported rule sealed for ever a filing that the old cluster showed

## Found by
An independent test of the known issues.

## How it showed
A backup has revision 1, in docket X. The filing then moves to Y, its first revision expires, and X is sealed. After a restore
and `seals import`, revision 2 was acknowledged and never shown, in 3 runs of 3.

## Cause
The import swept as for a new rule, which takes the revision that the cluster holds for the filing's newest.

## Fix
An import sweeps with `"sweep": "matching"`, which seals only through the revision that matches. What the old cluster sealed
for ever comes with the file's deletes.

## Test
`seal_rules::an_imported_rule_leaves_the_revisions_that_have_yet_to_arrive`.

## Cost
A matching filing that only the new cluster had is hidden, but a later revision of it that does not match is shown.

## What failed
Nothing else was tried.
