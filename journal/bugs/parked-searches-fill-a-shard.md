# Parked searches took a shard past its memory

## Found by
A model that tested the operator's side on real processes.

## How it showed
128 clients searched 300,000 titles for any of 125 phrases, and the shard passed 3.7 GB.

## Cause
Up to 256 searches were parked with their working memory. Only sorts, groups, facets and long texts had a budget, each by its own estimate.

## Fix
The allocator counts what each thread takes, and a search has a thread to itself. One whose turn ends gets 429 if the large ones would keep over 1 GiB together, unless it is the oldest.

## Test
`parked_jobs_share_a_gibibyte…` in the scheduling tests.

## Cost
One addition for each allocation and each release. A search that is refused has used at least a turn.
