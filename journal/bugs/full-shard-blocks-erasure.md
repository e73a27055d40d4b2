# One shard's full disk stopped every erasure from finishing

## Found by
The simulation's seeds with one lasting fault, at seed 49. The fault is in e40569fe too, by reading.

## How it showed
Another program filled one replica's disk. The erasure stayed `cleaning` for good, although the other replicas were clean and a spare stood by.

## Cause
A full disk counts as working, since merges usually free it. So the shard was never away, and could never save the erasure's commits.

## Fix
A shard that has saved no checkpoint for five minutes, and that an erasure waits for, says that its disk fails. It then stands down if another replica is ready, a spare takes over, and the erasure names it as away.

## Test
`lasting_faults::an_erasure_goes_on_without_a_shard_whose_disk_stays_full`, in the simulation.

## Cost
Such a replica serves no searches until it has room and has cleaned itself.
