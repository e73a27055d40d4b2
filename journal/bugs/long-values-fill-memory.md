# Sorting or counting long values filled a shard and a gateway

## Found by
An independent test of the limits.

## How it showed
1,000 filings each had a value of 60 KB. 400 searches at once that sorted by it took a shard to 22 GB. With `facets` on it, they took the
shard to 3.5 GB and the gateway to 16 GB.

## Cause
A search copied every distinct value of its matches, and up to 256 searches keep what they have while they wait for a turn. A page then sent
up to 1,001 values, and a gateway kept 1,000 for each facet.

## Fix
Facets borrow their values from the segment. A sort key keeps its first 128 bytes, and the rest is made again when those tie. What must be
copied into an answer has a limit: 4 MiB of sort values for a page from each partition, and 4 MiB of facet values for a search.

## Test
`long_values_sort_without_filling_a_shard_and_too_many_for_one_answer_are_refused`, and `long_values_that_differ_only_at_their_ends_keep_their_order`.

## Cost
A page of 1,000 hits can't be sorted by values that average over 4 kB; one of 60 always can. A facet on a field with that many such values is refused.

## What failed
On paper, cutting sort keys short would have changed the order. A limit on one value would have let one filing with a long caption stop every sort by captions.
