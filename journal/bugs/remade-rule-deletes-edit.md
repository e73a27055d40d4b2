# Making a restored rule again deleted a filing that it would only have veiled

**Found by** a tester, a model, on real processes.

**How it showed.** An edit under a known revision named the sealed docket by mistake. When the admin made the rule again, the filing was deleted for ever, with its correction.

**Cause.** A restored rule stores such a put under a doubt, and the new sweep took it for a current match.

**Fix.** That sweep veils a row that a rule has doubted only through its own revision. A copy of the edit that overtakes the sweep is veiled too.

**Test.** The seals crate's `remade_rules`, and `tests/bugs/fixed/remade_rule_deletes_edit_for_ever.py`.

**Cost.** One more look-up for each page of such a sweep.
