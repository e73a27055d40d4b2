# During an election, `accept-backup` skipped an index and reported success

## Found by
An independent test of the operator's tools.

## How it showed
With one log node just killed, the command exited with 0, and searches with a limit still got 503, in 4 runs of 4.

## Cause
It removed the backup's writer only where the status listed it, and the status lists no writers for an index without a leader.

## Fix
It asks every index to remove that writer, and takes only success or 404 for an answer.

## Test
`backup::age::an_index_that_has_no_leader_is_not_skipped_when_the_backup_is_accepted`.

## Cost
None.

## What failed
Nothing else was tried.
