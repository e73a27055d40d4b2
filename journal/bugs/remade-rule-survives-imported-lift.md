# An imported lift left a twin rule standing, in silence

**Found by** a tester, a model, by reading the runbook for a move. A script confirmed it.

**How it showed.** The runbook had each rule made again on the new cluster. A lift on the old one, once imported, ended only the restored order. The import exited with 0, and the twin deleted a public filing for ever.

**Cause.** A lift names orders, and the twin is another order. Ending it too would be a guess, since it may stand for a later order of the court.

**Fix.** The import saves everything, names each rule whose filter the other cluster has lifted and not made again, and fails. It also sends such a lift after the rule that replaces it, so that an interrupted import leaves one standing.

**Test.** `an_imported_lift_names_a_rule_that_was_made_here_too`, and `tests/bugs/fixed/remade_rule_survives_imported_lift.py`.

**Cost.** None.
