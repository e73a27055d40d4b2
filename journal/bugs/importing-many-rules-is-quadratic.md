# `seals import` was quadratic in the number of rules

## Found by
A measurement during work on imported rules.

## How it showed
In a debug build, 300 large rules took 8 s and 1,200 (1 MB) took 52 s. The limit of 10,000 would take about an hour.

## Cause
Making a rule and marking it swept each change the book's edition, and a gateway whose edition is old fetches and indexes the whole book.

## Fix
Making and sweeping a rule need only that rule and the book's version, so they ask the leader for no more, with `GetRule`.
FIGURES

## Test
The log's `rules::one_rule_is_fetched_without_the_others`.

## Cost
A new call in protocol 4. A gateway that takes keyword puts during the import still fetches the whole book when it has changed.

## What failed
Sending a gateway only the changes was the first plan. Editions are hashes and have no order, and the gateway would still have copied its index of the rules for each change.
