# A cancelled split took effect by itself

## Found by
A model that tested splits on real processes.

## How it showed
The machines of a cancelled split were started again as spares while a partition was away. After 30 s the map switched to their old copies.

## Cause
Nothing told a cancelled child's copy from that of a split which the map had forgotten.

## Fix
It is [the note that a child has served](cancel-switches-to-empty-partitions.md). A cancelled child never gets one.

## Test
`splits::a_cancelled_split_stays_cancelled_although_its_parent_is_away`, in the simulation.

## Cost
None beyond that note's.
