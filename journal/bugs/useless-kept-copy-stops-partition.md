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

## A copy that can still follow the log
Such a copy is a true second copy, so 0.3.0 kept it and the shard was not ready. That took a move after the erasure's cut, the shard's absence until the erasure ended,
and a former partition with one replica ever since. Removing the copy could lose data, and serving would break the erasure's promise.

The wrong belief was that a kept copy can't be rewritten. Since 0.4.0 the shard opens it where it lies, through a view of the disk that renames its folder. The ordinary code then follows the log, saves and erases it.
Swapping the two folders was considered: after a crash the shard would have claimed the wrong partition, and its own store would have fallen behind meanwhile.

The cost is the memory of a second open store, while the shard is not serving. If the copy is claimed back or replaced meanwhile, it is closed first. A copy that meets a forced recovery, or has no room for a rewrite, waits to be replaced as before.

The test is `a_shard_serves_once_it_has_erased_a_kept_copy_that_can_still_follow_the_log`. It decodes the disk when the shard is first ready, and then has the former partition go on from that copy alone.
