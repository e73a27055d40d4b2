# An unfinished erasure stops the last replica

## Found by
An independent test of the fixes to erasure.

## How it showed
One of two replicas ran out of inodes, and there was no spare. An erasure reached `cleaning` and could not finish. Then the other replica stopped.
The first was up to date but stayed `catching_up`, and every search got 503. With no erasure it was ready again within 5 s. Version 0.2.0 goes on serving.

## Cause
A shard that is out of service when it is asked to clean notes that it owes the erasure, though that has not finished. Nothing takes this back when it becomes the last replica.
It can't write a checkpoint, so `owes_erasure` stays true. A read-only disk already had this outage; a fix to erasure widened it to a lack of inodes or quota.

## Fix
The shard keeps that debt apart from the erasures that have finished. It drops the debt when the log's leader, asked over 5 s after the shard last stood aside, says which erasure is required.
A log node whose disk fails already did so.

## Test
`a_replica_whose_disk_fails_serves_again_as_the_last_unless_an_erasure_has_finished_without_it` in the simulation.

## Cost
The last replica serves about 6 s later than with no erasure. If an erasure has finished without it, it still serves only once it has cleaned itself, as promised.

## What failed
Having no debt at all was dropped before it was written. A disk that recovered just as the erasure finished would be ready with its content for up to a second.
