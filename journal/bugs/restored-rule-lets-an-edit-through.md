# After a restore, an edit showed a filing that a rule would have deleted

## Found by
A tester (a model), who turned a documented limit of 0.4.0 into a script.

## How it showed
A cluster with a rule was restored. A new filing arrived in the sealed docket, and its next revision named another. A search found it.

## Cause
A restored or imported rule only veiled, so that it would destroy no old history.

## Fix
Such a rule doubts the filing in all revisions. It neither deletes nor veils, since its own cluster may have lifted it.
Letting it delete once the writers had caught up was weighed. That loses a public filing which comes between a lift and its import.

## Test
`backup::replays`, `two_clusters::a_rule_that_is_lifted_after_a_restore_…`, and `tests/bugs/fixed/restored_rule_lets_edit_through.py`.

## Cost
A filing that passed through the docket long before the rule now waits for an admin if writers deliver that stay again. So does the erasure of its text.
