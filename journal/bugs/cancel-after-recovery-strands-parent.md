# A cancel after a forced recovery put a partition's filings out of reach

## Found by
A model that tested splits on real processes.

## How it showed
The cluster stayed in `retiring`, with empty children and a parent that never became ready.

## Cause
The cancel made the map switch to the empty children. Only serving partitions offer a basis after a recovery, so their parent could not pass it and lend them its files.

## Fix
With [the note that a child has served](cancel-switches-to-empty-partitions.md), the map no longer switches to an empty child.
If a child loses its disks after a true switch, [the retiring parent offers its basis](retiring-parent-offers-no-basis.md).

## Test
`splits::a_cancelled_split_stays_cancelled_although_its_parent_is_away`, in the simulation. `splits::a_split_can_be_cancelled_after_a_recovery_that_its_parent_missed` has the recovery too.

## Cost
None beyond that note's.
