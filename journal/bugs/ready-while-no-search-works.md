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

## A second time
With wrong clocks and a shard's move on an overloaded machine, `/readyz` later succeeded for 14 s while searches got 503. That was never reproduced. Listing the causes had now failed twice, so
`/readyz` also runs a trial: it pins commits, passes the barrier, has every partition serve the view, and judges its staleness, all with a search's own code. That closes the first 3 s of a cut too, which
`a_gateway_is_not_ready_from_the_first_search_that_fails` tests.

Callers share a trial for 50 ms, since the route needs no key. A trial that is refused for overload counts as a success, or a load balancer would drop every gateway at the peak.
