# A pause cancelled a drain

## Found by

An independent test of the log.

## How it showed

A log node was paused for 6 s during its drain. It came back as a plain spare, which took batches again.

## Cause

A draining node with no vote or partition left the map as soon as it was down, and the map alone knew of the drain.

## Fix

A node's heartbeats say whether it was draining when a map last listed it, and it is taken back so. A log node that still has
batches stays on the map until it has been silent for 30 s, which covers a restart.

## Test

`a_drain_outlasts_a_restart_and_a_long_cut` in the simulation.

## Cost

None. A stop of over 30 s needed [another fix](long-stop-cancels-a-drain.md).

## What failed

At first every log node stayed for those 30 s. The test of a cluster whose seeds are all drained caught that: a drained node is
promised to leave when it is stopped.
