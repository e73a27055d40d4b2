# A new voter that needed over 20 s for a snapshot started again for ever

## Found by
An independent test of the log.

## How it showed
With a snapshot of 129 MiB on a link of 43 Mbit/s, the learner was added and dropped every 20 s, and the drain never ended.

## Cause
A leader drops learners that nobody has asked for in 5 s, and counted that from the start of the last call. A call waits for up to 20 s.

## Fix
It counts from the call's end. A call counts only if every newcomer answers, so that a dead learner is still dropped, and does not
hold up roll calls.

## Test
`voter_changes::a_newcomer_whose_snapshot_takes_a_minute_joins`.

## Cost
None.

## What failed
Nothing that was tried.
