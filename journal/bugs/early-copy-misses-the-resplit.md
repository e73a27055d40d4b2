# A split's copy that 0.4.0 began could keep the old words

## Found by
A model that fixed [a cancelled split's child](cancelled-child-misses-the-resplit.md). The simulation then showed it.

## How it showed
The split switched after the upgrade, and a hold lost its hits.

## Cause
Only a parent can carry out the directives to resplit of 0.4.0, and that version could copy a child from before them.

## Fix
A child that is copied now gets the note `store/copied`. A filling child without it is copied again once its parent is ready. If the parent is not ready within ten minutes, the child goes on, since it may be the last copy. A split that had switched under 0.4.0 stays as that version left it.

## Test
`resplit::children_that_version_0_4_0_filled_before_its_resplit_are_filled_again`, in the simulation.

## Cost
A split that is filling at the upgrade copies again.
