# Sorted, collapsed searches filled the memory of a shard

## Found by
A tester, which was a model, sent them from 128 clients to 2 million filings.

## How it showed
The shard passed the memory that it is sized for, and answered none.

## Cause
Each search keeps a key for every value that matches, and parked searches were bounded only in number.

## Fix
Sorts, groups and facets take their estimated memory from a budget of 1.5 GiB before they begin, or get 429.

## Test
`collapsed_searches_share_a_budget_and_one_that_is_over_it_runs_alone` in the store.

## Cost
A shard runs only one or two searches with millions of groups at a time. One alone still grows with the partition.
