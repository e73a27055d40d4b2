# The second recovery that a stranded replica asked for was refused

## Found by
An independent test of the known issues.

## How it showed
A replica was down during a forced recovery, and its peer's disk was lost later. It waited for that peer for ever, and said to force another recovery.
The command refused, because the voters worked.

## Cause
Only forcing Raft made the partitions choose their bases again.

## Fix
If the voters work, the command looks for a partition in which no running replica is past the last recovery. It then interrupts the indexes by an
ordinary order, which loses nothing of the log. The commits since the missed recovery count as lost, since the replica may answer them differently.

## Test
`forced_recovery::a_second_recovery_on_working_voters_goes_on_from_a_replica_that_missed_the_first`.

## Cost
The cluster is closed again, and holds since the first recovery end. Run again while the shards are still passing a recovery, the command makes another.

## What failed
Two designs were dropped before any code. Forcing Raft under a working leader loses the writes of that moment. Letting the replica go on by itself would
bring back, unannounced, what only its peer had sealed.
