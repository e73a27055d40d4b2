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
None has been tried yet. The idea is to take the debt back when the shard is the last replica and the erasure is known not to have finished without it.

## Test
`unfinished_erasure_stops_last_replica.py`, which is expected to fail. It needs root.
