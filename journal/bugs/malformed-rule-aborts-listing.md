# A malformed rule that 0.4.0 had imported aborted the gateway that listed it

**Found by** a model, by reading the code.

**How it showed.** 0.5.0 refuses such a rule, but one that was stored already could be neither listed nor lifted.

**Cause.** Writing a filter as JSON panicked on a condition that only searches have.

**Fix.** Every condition can be written.

**Test.** `a_rule_that_no_request_could_make_can_be_listed`.

**Cost.** None.
