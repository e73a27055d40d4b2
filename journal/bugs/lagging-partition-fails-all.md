# A partition that was a minute behind failed every search, and lag refused every hold

## Found by
An independent test of views and staleness.

## How it showed
With one partition's token index 62 s behind, or stopped by a full disk, all searches got 503 naming the healthy partition, while
`/readyz` was 200. With all partitions that far behind, searches worked but holds got 410.

## Cause
The log's floor followed its own newest commit by 60 s, and searches and holds use the slowest partition's commit.

## Fix
Shards report how far they have applied. The map's leader passes the slowest partition's figure to the log nodes, and a
sequencer's leader lengthens each tick's retention so that it counts from when that partition moved on. That is capped at 10
minutes. Past it, searches name the slow partition, `/readyz` fails, and a hold without `at` gets 503. Ticks already carried their
retention, so no stored format changed.

## Test
`lag::searches_and_holds_work_while_one_partition_or_all_are_more_than_the_retention_behind` and
`past_the_longest_holdback_the_slow_partition_is_named_and_the_gateway_is_not_ready`, in the simulation. `holdback.rs` and
`served.rs` have the edges.

## Cost
Replaced rows stay on every shard for as long as the slowest partition is behind or down, up to 10 minutes more, and an erasure
waits as long. In a healthy cluster they stay a second or two longer.

## What failed
The first plan added the lag to the retention. The floor would then have stopped a whole retention short of a stuck replica's
commit, and a full disk would never have freed its expired rows. Following only each partition's best replica was dropped too:
gateways also pin at one that trails it a little.
