# An outage after a stall was added to one commit's staleness

## Found by
An independent check of a record of clients' requests, in a storm of faults.

## How it showed
With every clock right, the first commit after a 10 s outage was reported 12 s stale when it was 2 s old, and limited searches at it were refused.

## Cause
The fix for [a tick that a cut holds up](late-tick-hides-a-cut.md) placed such a commit no later than the last barrier that lacked it.
When the gateway had no barriers for a while, that was the start of the outage.

## Fix
It is placed no later than the first barrier that showed it.

## Test
`an_outage_that_follows_a_stall_adds_nothing_to_the_age_of_the_commit_that_ends_it`.

## Cost
None.

## What failed
Ignoring an estimate that falls after the last barrier was simpler, but it would have lost the protection for a tick that is stamped just
after that barrier and then held up.
