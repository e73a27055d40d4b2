# An import left out a standing rule, and succeeded

## Found by
An independent test of the fixes to imports.

## How it showed
A rule was lifted on both clusters and made again on the old one. The next import left it out and exited with 0, and `--json` did not name it.
It took a fast clock in the new cluster, a file of 0.2.0, or a lift that came late.

## Cause
The import [compares the rule's date with the lift's](import-revives-a-lifted-rule.md), which does not show which making of the rule was lifted.

## Fix
An import that leaves out a rule saves all else, and then fails, naming the rule. `--json` has it in `rules_left_out`. If a new export still has the rule,
`seals import --remake-lifted` makes it.

## Test
`seal_rules::an_import_makes_a_rule_that_was_lifted_here_only_if_it_is_newer`, and `a_standing_rule_that_an_import_left_out_can_be_imported_and_then_spares_a_later_revision`.

## Cost
A second import of a file also fails when its rule was rightly left out.

## What failed
The first refusal advised `seal --forever`. On real processes that sealed for ever a filing of which the new cluster had only an old, matching revision, while the old one showed its correction.
An import seals only the revision that matches.

Making the rule in doubt seals public filings for good. Remembering which making was lifted changes the log's format, and helps neither undated files nor a late lift.
