# A lift that was repeated withheld public hits from receipts

## Found by
An independent test of the operator's tools.

## How it showed
A docket's rule was lifted, and a public filing was cited. After the lift was repeated on a restored cluster, or recorded after an upgrade, the receipt withheld it for good.

## Cause
A past seal always ended at the moment that it was recorded.

## Fix
A past seal withholds no hit that searches show now, in the cited revision and with the cited fields. That is enough after a loss, where a receipt from after the lost
lift needs exactly the cited revision anyway. For an upgrade, the filing may have been edited since, so `POST /v1/receipts/withhold` takes `ended`.

## Test
`receipts::a_seal_that_is_repeated_withholds_no_hit_that_searches_show` and `a_seal_that_is_recorded_late_leaves_the_receipts_from_after_its_time`.

## Cost
One more round to the shards, for a receipt with such a hit. `withhold` alone no longer hides a hit that is still public.

## What failed
Comparing revisions alone would show the old fields of a filing that was corrected under the same revision.
