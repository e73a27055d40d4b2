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

## A regression
An independent test of the fix got 413 for facets of 11 kB. The limit was checked on the commonest values so far, and 2,000 long, rare values sorted before
the common ones. Now only finished facets count. An unfinished one keeps 4 MiB and one more value, and once all together pass 4 MiB they are finished one
at a time. So a search keeps up to about 12 MiB, and one that is too large is refused only after a facet's last round. The test is
`long_rare_values_that_give_way_to_common_ones_do_not_count_against_the_size_of_facets`.
