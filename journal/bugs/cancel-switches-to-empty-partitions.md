# Cancelling a stalled split made the cluster switch to it

## Found by
A model that tested splits on real processes.

## How it showed
With one partition's shards down for 30 s, a cancel succeeded, and the map then switched to children that had copied nothing.

## Cause
A parent that was gone, beside a copy of every child, was taken for a map that had been set back. A disk lists a copy as soon as it begins one.

## Fix
A ready child writes `store/served` once the map has switched to it, and only such copies show a forgotten split. The parents retire only once every child has one.
A record of the cancel in the map would not do, since it is the map that is set back.

## Test
`splits::a_cancelled_split_stays_cancelled_although_its_parent_is_away`, in the simulation.

## Cost
One small file in each child's store, and one more field in a heartbeat. Children of earlier releases get the file when they are first ready, so a map that is set back before then does not find them.
A split whose parent dies no longer switches before its children have all their copies.
