# The filters of tombstones grew in memory for ever

## Found by
A model that read the docs.

## How it showed
By arithmetic: 0.5 GB a day for each shard at 30,000 writes a second.

## Cause
Each part of a filter was kept from its first use.

## Fix
A process keeps up to 512 MiB of them, and reads any other part for each look-up.

## Test
`memory_stops_growing_and_every_document_is_still_found`.

## Cost
None up to 300 million deleted filings a shard. Past that, a new id takes up to five reads of 29 kB, which was not timed.
