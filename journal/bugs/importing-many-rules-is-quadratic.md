# `seals import` was quadratic in the number of rules

## Found by
A measurement during work on imported rules.

## How it showed
In a debug build, 300 large rules took 8 s and 1,200 (1 MB) took 52 s. The limit of 10,000 would take about an hour.

## Cause
Making a rule and marking it swept each change the book's edition, and a gateway whose edition is old fetches and indexes the whole book.

## Fix
Making and sweeping a rule need only that rule and the book's version, so they ask the leader for no more, with `GetRule`.
In a debug build on a busy machine, 300 and 1,200 rules of 55 dockets took 11 s and 132 s before. They now take 6 s and 22 s, and 4,800 take 89 s.

Reading this change showed that a gateway judged one more batch by its old copy of a rule that had been made again or imported, since that keeps the book's version.
It now uses the book that it fetches for a match.

## Test
The log's `rules::one_rule_is_fetched_without_the_others`, and `seal_rules::a_gateway_that_knew_a_rule_as_imported_sees_that_it_was_made_again`. No test measures an import's time.

## Cost
A new call in protocol 4. A gateway that takes keyword puts during the import still fetches the whole book when it has changed.

## What failed
Sending a gateway only the changes was the first plan. Editions are hashes and have no order, and the gateway would still have copied its index of the rules for each change.
