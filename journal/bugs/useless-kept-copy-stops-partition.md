# A useless copy of one partition stops another

## Found by
An independent test of the fixes to erasure.

## How it showed
A shard was moved from partition 1 to partition 0, and was down through an erasure. It returned with its kept copy of partition 1, which had one ready replica, and there was no spare.
Then partition 0's other replica stopped. The shard's store was up to date, but every search got 503 until a shard was added to partition 1.
The copy could not have served: the erasure had emptied the archive, so the log lacked the commits that it needed.

## Cause
A shard is not ready while it keeps an unerased copy (`keeps_overdue_copy`). It discards the copy only once two other replicas have that partition, whether or not the copy can still follow the log.
Before that rule the shard served throughout, with sealed content on its disk.

## Fix
An unerased copy whose checkpoint is older than all that the log keeps goes once one other replica is ready. A store in use that the log has left behind is replaced on the same terms.

## Test
`an_unerased_copy_that_the_log_has_left_behind_goes_once_its_partition_has_one_ready_replica` in the simulation.

## Cost
While it keeps an unerased copy, a shard asks each index's leader for its status five times a second.

## What remains
A copy that can still follow the log is a true second copy, so the shard keeps it and is not ready. That takes a move after the erasure's cut, the shard's absence until the erasure ends,
and a former partition that has had one replica ever since. Removing the copy could lose data, and serving would break the erasure's promise.
The expected failure is `a_shard_serves_though_its_unerased_copy_can_still_follow_the_log`.
