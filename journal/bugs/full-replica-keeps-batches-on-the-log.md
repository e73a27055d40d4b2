# A replica with a full disk keeps sealed batches on the log

## Found by
An independent test of the fix that lets a held-up erasure take in later seals.

## How it showed
One of a partition's two replicas had a full disk. The other cleaned itself, but the log nodes kept the sealed filings for as long as that lasted. The docs had said that a waiting node keeps nothing on others.

## Cause
The log is trimmed only to what two replicas have saved. Until then its batches are the second copy of every recent write, and a sealed put shares its batch with others.

## Why it stays
Dropping those batches would leave confirmed writes on one disk. Cutting the sealed puts out of them would need a new batch format, since checksums chain a batch's runs from the gateway to the shard.
Replicas that applied a batch before and after the cut would also differ at earlier commits.

The erasure does not claim otherwise. It stays in `cleaning`, the log nodes and the shard are `waiting`, and `erase --wait` does not exit with 0. It finishes by itself once the disk has room, or a third replica has the writes.

## Test
`an_erasure_does_not_finish_while_the_log_keeps_batches_for_a_replica_whose_disk_is_full` in the simulation. It passed from the start, and guards that claim.
