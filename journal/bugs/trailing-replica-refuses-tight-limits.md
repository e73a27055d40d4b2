# One trailing replica got searches with a tight limit refused

**Found by** a tester, a model, on real processes, in a second look at [keeping a trailing replica](busy-partition-drops-a-needed-replica.md).

**How it showed.** One of three replicas applied 1.4 s late, and searches queued. Of 95 that allowed 1 s, 64 were refused, although two replicas were fresh. With none late, all 561 were answered.

**Cause.** A busy rotation keeps a replica that trails, and every search was pinned at the watermark that waits for it. A crowded rotation already did so in 0.6.0. Keeping it when merely busy made this common.

**Fix.** A search with a limit is pinned at the commits of the replicas that are fresh enough for it, with 500 ms to spare. One within 300 ms of its partition's best always counts, so an ordinary load stays spread.

**Test.** `a_busy_partitions_trailing_replica_gets_no_search_refused_for_staleness`. On real processes, all of 1,080 such searches were then answered.

**Cost.** Such searches have fewer replicas, as before the trailing one was kept. Each passes once over the gateway's reports of its replicas, which was not timed. `"wait": "searchable"` still waits for the trailing replica.
