# A follower whose copy outlasted the log copied for ever

## Found by
An independent test of the operator's tools.

## How it showed
With 390,000 tombstones on a link of 100 kB/s, a follower saved every 66 s and added a whole copy each time. It was never listed, so no alert
could fire. That happened in 3 runs of 3.

## Cause
After a copy of the tombstones it went on from the commit at which the copy began, whose records the log had dropped by then.

## Fix
It reads the log while it copies, so it ends the copy at the newest commits.

## Test
`backup::outages::a_follower_whose_copy_outlasts_the_log_has_the_deletes_from_meanwhile`.

## Cost
The deletes that arrive during a copy wait in memory.

## What failed
Registering the follower when the copy begins was dropped unbuilt: the log keeps 15,000 commits for it, five minutes under load, and a copy can take longer.
