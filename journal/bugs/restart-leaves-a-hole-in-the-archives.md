# Restarting all log nodes together could leave a hole in every archive

## Found by
A review of the code. The simulation then showed it.

## How it showed
Every log node lost power within 250 ms after a trim, while a replica was away. On its return that replica copied its whole partition. Nothing was lost.

## Cause
Raft dropped the trimmed records at once, and each node archived them at its next look, from memory.

## Fix
While its archive is in use, a node archives a record as soon as it may be trimmed, which is normally 30 s before it is.
That left a gap at the first trim after a replica had left, so it also begins once a replica's checkpoint is 20 s old.

## Test
`returning::a_power_cut_of_all_log_nodes_just_after_a_trim_leaves_no_hole_in_the_archives`, and the test after it.

## Cost
A replica that is away for 20 to 30 s now causes some archiving. The gap remains while a full disk leaves the log no slack.

## What failed
Nothing else was built. Keeping trimmed records in Raft for longer would close those gaps too, but changes what every tick does.
