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
None has been tried yet. The idea is to discard a copy that can no longer follow the log as soon as one other replica is ready.
It must not cost a forced recovery its last copy.

## Test
`useless_kept_copy_stops_partition.py`, which is expected to fail.
