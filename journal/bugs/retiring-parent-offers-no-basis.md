# After a forced recovery, a retiring parent could not fill an empty child

## Found by
A model that read the code of splits. The simulation then showed it.

## How it showed
A child lost all its disks just after the switch, and a recovery was forced. The split stayed in `retiring` for good, although the parent had every filing.

## Cause
Only serving partitions offered a basis, and a sibling's basis ruled out the parent's.

## Fix
While a child has no open copy, its siblings make no offer, and after 30 s the parent does. A second `force-recovery` looks at that child's parent too.
A child that loses all its disks after a sibling's basis was taken is not filled from its parent.

## Test
`splits::a_retiring_parent_fills_a_child_that_lost_its_disks_with_the_log`, in the simulation. No test forces the second recovery.

## Cost
After such a recovery the siblings wait 30 s, or until the child or the parent returns.
