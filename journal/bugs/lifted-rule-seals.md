# A rule went on sealing after it was lifted

## Found by
An independent test of the known issues.

## How it showed
While the keyword index lagged by 3 s, an admin lifted a rule whose first request was waiting. That request then sealed 50
filings for ever and answered 404, in 3 runs of 3.

## Cause
The sweep's deletes did not name the rules that they rested on, so the log took them. And every request of a sweep, whether a
later page or a retry, made the rule again if it was gone.

## Fix
The deletes name the rules' version, as puts do, and the log rejects them after a lift. A request with the rule's `created` makes no
rule. The commands first make the rule with `"sweep": "none"`, so that each call that may wait or be repeated has `created`.

A sweep that fails otherwise gets 503, since its rule is saved. So does an import of seals that one index refuses.

## Test
`seal_rules::a_rule_that_is_lifted_while_its_sweep_waits_seals_nothing` and `a_sweep_that_goes_on_does_not_make_a_lifted_rule_again`.

## Cost
One more request for each rule, and up to one more commit for each page.

## What failed
Passing `created` only from the second page on was the first plan. The first page is the one that waits for a lagging index, and
its retries would still have made the rule again.
