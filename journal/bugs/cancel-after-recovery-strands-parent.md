# A cancel after a forced recovery put a partition's filings out of reach

## Found by
A model that tested splits on real processes.

## How it showed
The cluster stayed in `retiring`, with empty children and a parent that never became ready.

## Cause
The cancel made the map switch to the empty children. Only serving partitions offer a basis after a recovery, so their parent could not pass it and lend them its files.

## Fix
With [the note that a child has served](cancel-switches-to-empty-partitions.md), the map no longer switches to an empty child.
A retiring parent still offers no basis. That matters if a child loses all its disks between the switch and the retirement, and a recovery is forced then too.

## Test
`splits::a_cancelled_split_stays_cancelled_although_its_parent_is_away`, in the simulation. It covers the switch, without the recovery.

## Cost
None beyond that note's.
