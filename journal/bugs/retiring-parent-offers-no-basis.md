# After a forced recovery, a retiring parent could not fill an empty child

## Found by
A model that read the code of splits. The simulation then showed it.

## How it showed
A child lost all its disks just after the switch, and a recovery was forced. The split stayed in `retiring` for good, although the parent had every filing.

## Cause
Only serving partitions offered a basis, and a sibling's basis ruled out the parent's.

## Fix
While a child has no open copy, its siblings make no offer, and after 30 s the parent does. A second `force-recovery` looks at that child's parent too.
A child that loses all its disks after the children's bases were taken needs that second recovery, and the parent's log says so. Letting the parent go on by itself was rejected: it may lack commits
that the child had kept, and would then answer otherwise at the same commits. The same holds without a split, when the chosen replica is lost.

## Test
`splits::a_retiring_parent_fills_a_child_that_lost_its_disks_with_the_log`, in the simulation. `…from_a_parent_that_was_away_only_by_another` forces the second recovery. It replaces an expected failure that asked for the parent to go on by itself.
That test found two more stalls. A replica that waited for a basis never noticed a later recovery, and a child was given its own old basis in place of its parent's newer one.

## Cost
After such a recovery the siblings wait 30 s, or until the child or the parent returns.
