# An encoder's key could list withheld filings

**Found by** a tester, a model, on e40569fe.

**How it showed.** A key with `search`, `write:dense` and `write:token` listed a sealed docket's filings with `past_revisions`, and spelled out their fields with ranges.

**Cause.** The list had withheld rows for any key that was not only an analyst's. They are there for a rule's dry run.

**Fix.** It has them only for the roles that can make a rule.

**Test.** `keys::only_a_key_that_may_make_rules_lists_withheld_filings`.
