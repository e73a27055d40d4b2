# A former sole voter with an old disk never found the cluster again

## Found by
The simulation, with `--load mishaps`, in 1 of about 65 runs that bring back a disk from an earlier roster.

## How it showed
A cluster grew from one voter to three, and the first was drained and became a spare. It returned with its disk from the time when it
voted alone, and with the `--join` of that time, which named only itself. It set its log aside, as it should, and then stayed `down`.
Its log said that no majority worked and advised a forced recovery, though the cluster was well.

## Cause
Heartbeats go to the seeds and the saved voters, and both were just this node. Voters call a fellow voter, but nobody calls a spare.

## Fix
A log node that has not joined, and has had no answer for 5 s, also asks the nodes in its file `log-nodes`.

## Test
`voter_changes::a_spare_whose_disk_is_from_when_it_voted_alone_finds_the_cluster_though_it_is_its_own_only_seed`, in the simulation.

## Cost
None.

## What failed
Nothing. A disk that names no other log node, such as an empty one, still needs a `--join` that does.
