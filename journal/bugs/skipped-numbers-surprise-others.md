# Three parts were not ready for commit numbers that skip

## Found by
An independent test of the fix for [old disks on most voters](old-disks-of-most-voters.md).

## How it showed
- After each restart of the log nodes, a backup's follower copied every tombstone again, and saved no seal while a partition was down.
- With two voters' clocks a year fast and six restarts, a shard that caught up aborted at the next edit, and at every start.
- A Python client whose seal had been lost was never told, if its next call was a write.

## Cause
- The follower took any gap for a forced recovery.
- A checkpoint put all unsaved commits in one file, whose rows count their births in 32 bits.
- The client sent deletes and empty writes with no session, and their answers moved its session past the gap.

## Fix
The follower goes on across a gap that keeps the hash chain, unless the log names a recovery there. A checkpoint writes several files if it must.
Every write carries the session's commit of its index.

## Test
`a_follower_needs_no_shard_after_the_log_nodes_have_restarted`, `commits_that_are_too_far_apart_for_one_file_are_saved_in_several` and
`test_a_client_that_only_writes_is_told_too`.

## Cost
A Python client's delete can be refused once for its session, and must then be sent again.

## What failed
The follower's extra copy had been noted as a cost of the skip. Nobody had seen that the copy needs every partition, just when a power cut may have left one down.
