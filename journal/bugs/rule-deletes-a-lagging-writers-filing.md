# A rule deleted a public filing for ever because its writer was behind

## Found by
A tester (a model), who turned a documented limit of 0.4.0 into a script.

## How it showed
A writer said that it was an hour behind. A docket was sealed for ever. The writer then delivered revision 1 in that docket, and revision 2, which had left it.
Both got a plain 200, and the filing was gone for good.

## Cause
Watermarks counted only after a restore, a forced recovery or an import. A rule could only delete or veil, and a veil shows the next revision.

## Fix
A match whose watermark is from before the rule is veiled, and its filing is [doubted](../seals-without-guesses.md) in all revisions. A batch with no watermark takes the
slowest writer's. `tidemark seals refill` does the same for writers that send none. The answer always names a put that a rule dropped or withheld.

## Test
`refills::a_rule_deletes_no_filing_for_a_writer_that_is_behind_it`, the random histories of the seals crate, and `tests/bugs/fixed/resent_history_is_deleted.py`.

## Cost
An admin must settle each such filing. A writer that has stopped, and is still listed, makes doubts of all matches in batches with no watermark.
History that neither a watermark nor a refill announces still counts as new.
