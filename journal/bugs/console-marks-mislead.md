# The console marked excluded words, and missed a connector's

## Found by
An independent test of the console, by a model that used it in Chromium as an analyst would.

## How it showed
`habeas NOT (death AND penalty) AND exhaust!` had an excluded word marked in 5 of 10 hits. `negligence /p railroad` showed only one of its words in 4 of 10.

## Cause
The page took it that an excluded word is in no hit, which is untrue of a group. It added passages only for `AND` and phrases.

## Fix
The page passes over what a query excludes, and adds passages for connectors too. It still does not parse the query as the cluster does, so an added passage
has the term's first place, which need not be the one that met the connector.

## Test
In `test_console_filters.py`, `test_marks_show_each_term_that_matched_and_none_that_is_excluded`.

## Cost
A search with a connector may read its hits' texts, as one with `AND` did.

## What failed
Nothing.
