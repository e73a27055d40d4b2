# A shard with no inodes left stayed a copy

## Found by

An independent test of the core under disk faults.

## How it showed

Every checkpoint of one replica failed, but it stayed `ready` with 2 GB free, and the spare stayed idle. The log was never
trimmed, so its disk filled and all puts were refused. An erasure never finished.

## Cause

The shard excused every ENOSPC and EDQUOT, because a full disk has puts refused. But that goes by free bytes, of which a disk
without inodes or quota can show plenty.

## Fix

Such an error is excused only while the free bytes do have puts refused. Otherwise the disk fails, and a spare takes over.

## Test

`a_spare_takes_over_from_a_disk_that_is_full_though_it_shows_free_bytes` in the simulation.

## Cost

None.

## What failed

Counting inodes was dropped unwritten, since it would miss quotas.
