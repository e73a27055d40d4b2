# `seals import` is quadratic in the number of rules

Still open. It costs time, and no answer is wrong.

## Found by
A measurement during work on imported rules.

## How it showed
In a debug build, 300 large rules took 8 s and 1,200 (1 MB) took 52 s. The limit of 10,000 would take about an hour.

## Cause
Making a rule and marking it swept each change the book's edition, and a gateway whose edition is old fetches and indexes the whole book.

## Fix
None. The leader would have to keep the recent changes by edition, which is a hash and has no order, or take many rules in one call.
Making more rules at once would only shrink the constant.

## Test
The log's `known_issues::a_gateway_fetches_only_the_rules_that_have_changed`, which is expected to fail.
