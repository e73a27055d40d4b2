# `--forever` passed over the filings that `--through` had deleted

## Found by
A tester (a model).

## How it showed
A docket was sealed through revision 1, and then for ever. An edit that dropped the docket showed its filing.

## Cause
A delete takes the filing's fields with it, so the second sweep had nothing to match.

## Fix
The first sweep leaves hashes of its filter and of the matched values with the filing. If they meet a rule, the filing's next revision is doubted. It is not deleted, since the
edit may be older than the rule. Listing deleted rows in the sweep would have worked only until they expired.

## Test
`refills::a_rule_withholds_the_next_revision_…`, and `tests/bugs/fixed/forever_skips_sealed_filings.py`.

## Cost
Two small facts for each such filing, until it is deleted for ever. A seal that 0.4.0 made has left none, and a rule on other fields than the first seal's can't be tested.
