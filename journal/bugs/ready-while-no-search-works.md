# `/readyz` was 200 while no search worked

## Found by
An independent check of a recorded history.

## How it showed
With a partition's replicas cut off from the log nodes, but not from the gateway, 14 of 14 searches got 503 and `/readyz` gave 200 before and after each.

## Cause
Readiness asked only whether some replica of each partition had caught up since its start. A search also needs one that knows the deletes up to its barrier.

## Fix
Shards report how far they know the deletes. A gateway is not ready while all its replicas of some partition trail the latest barrier by over 3 s in that.

## Test
`readiness::a_gateway_is_not_ready_while_a_partition_is_cut_off_from_the_log`.

## Cost
Three more stamps in each of a shard's reports. For the first 3 s of such a cut, `/readyz` is still 200.

## What failed
Nothing else was tried.
