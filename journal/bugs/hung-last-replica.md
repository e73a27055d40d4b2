# No spare took over from a last replica whose disk hung

## Found by
A tester, a model, on e40569fe.

## How it showed
The spare was still catching up after 110 s. If it was started late, the hung shard showed as down and the spare got no partition.

## Cause
Lending took the lock that a checkpoint holds while it syncs. A heartbeat's answer took the lock under which the list of shards is saved.

## Fix
The last saved manifest is kept again under a lock of its own. A heartbeat's answer waits for the other lock only if the era changes.

## Test
`lasting_faults::a_late_spare_takes_over_from_a_last_replica_whose_disk_hangs`, in the simulation. `stress::the_last_checkpoint_is_lent_while_the_next_hangs`, in `tidemark-store`.

## Cost
A copy of the manifest in memory. A split's parent still waits for its disk if it must first save a merge.
