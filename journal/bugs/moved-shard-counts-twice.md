# A shard at a new address counted as two replicas

## Found by

An independent test of the log.

## How it showed

With one of two replicas down, the other restarted at a new address, and the log was trimmed on that one disk. Losing it lost
the partition. A drain that waited for a successor ended in the same way.

## Cause

The leader counted addresses, and the old one's last report stayed fresh for 4 s.

## Fix

`plan/copies.rs` counts for trimming, drains, moves and `forget`. A report counts only if it was sent after each other
reporting replica of the partition had started. A folder has one process at a time, so those that count are different disks.
Heartbeats carry the version of the sender's map, which dates them even if they arrive late.

## Test

The two stories of a folder that moves, in `plan/tests/disks.rs`.

## Cost

Heartbeats have a new field. When a replica starts, the others count again from their next heartbeat, so trimming can pause
for a second.

## What failed

An id in each folder was considered first. A copied folder has its original's id, so two real disks would have counted as one
for good, and a full disk could not have been given one.
