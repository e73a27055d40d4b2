# After a forced recovery, a partition could be searched by another codebook's cells

## Found by
Reasoning, when [shards that are ahead of a recovery](shards-ahead-of-a-recovery.md) were mended.

## How it showed
Only in a unit test. A partition that is given a hint from another codebook of the same generation returns other hits than it does without one.

## Cause
A recovery can lose a directive that only some partitions have applied. The trainer then installs a different codebook under the same number, which
those partitions ignore. A gateway's hint named its codebook by that number alone.

## Fix
A query's hint carries a hash of its codebook, and a shard with another one ranks the cells itself. A put's hint needs none: a row that fits its cell badly
becomes a stray, which every search scans.

## Test
`search::a_hint_from_another_codebook_of_the_same_generation_changes_nothing`.

## Cost
Eight bytes a hint. A partition that has missed an `Install` or the last `Move` keeps its codebooks for good, so its searches may grow slower.

## What failed
Nothing else was tried.

A simulated recovery later left one of two partitions, of 17,500 rows each, without the other's first codebook. Its replicas gave the same bits, and 30 searches
found all of their exact top 10. It scanned every row, so the cost is speed alone there.
