# After the upgrade from 0.1.0, held searches quoted other passages

## Found by
An independent test of the operator's tools.

## How it showed
Hits and scores were the same, but some snippet changed in over half of the searches for plain words. 0.1.0's Cite links repeat a search under a hold.

## Cause
Snippets are made at search time. 0.2.0 stopped marking common words and began to stretch a passage, whatever the hold's age.

## Fix
Only 0.1.0's holds have no owner. A gateway asks the log for them once, at its first search with `at` and snippets, and a search at one of their keyword commits
gets 0.1.0's snippets.

## Test
`replays.rs::a_hold_keeps_the_snippets_of_the_release_that_placed_it`, on both releases' stored clusters.

## Cost
One call to the log in each gateway's life. If such a hold is ended and a new one keeps its commits, gateways that start afterwards give the new snippets: nothing else
records which version made a commit.

## What failed
Choosing by the rules that a filing was put under needs no call. But it would have changed the snippets of holds that 0.2.0 placed over 0.1.0's filings.
