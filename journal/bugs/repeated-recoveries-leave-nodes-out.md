# Repeated forced recoveries left running nodes out

**Found by** testers (models) of 0.4.0, whose three tests were expected to fail.

**How it showed.** A second recovery that was forced at once adopted no node. After a third that no shard attended, a gateway refused all reads. The status gave no cause for a node that waited to be adopted.

**Cause.** The command ended before the nodes had missed their voters. The log resumed above what the shards had seen, but not above what gateways had.

**Fix.** The command goes on until every running shard and every gateway on the map follows, or all have had time to call. Heartbeats carry the last commits that a node has seen, and the log resumes above those that the survivors have heard. A gateway that has not called them by then may still need a restart. The status has `awaiting_adoption`.

**Test.** The last three in `strays.rs`.

**Cost.** `force-recovery` takes 11 s if a gateway is down.
