# A restore under a rule changed keyword scores

## Found by
An independent test of the operator's tools.

## How it showed
Five filings matched a rule, and were sealed only in the token index. The restored cluster gave the other filings other scores.

## Cause
The restore turned every put that matches a rule into a keyword delete, which takes it out of the BM25 statistics.

## Fix
It looks the matching puts up, and restores as they are those that a delete already seals. The bug came back when withheld rows left the statistics, since 0.6.0 withheld such puts. The look-up is now made before a put is withheld.

## Test
`backup::seals::a_filing_that_matches_a_rule_and_is_sealed_already_stays_in_the_restored_statistics`.

## Cost
One look-up for each file that has a match, and a read of the rules' edition.

## What failed
Nothing else was tried.
