# A parent with a full disk lent nothing to its children

## Found by
A model that tested the fixes of splits on real processes.

## How it showed
A shard had stopped applying keyword commits because its disk was full. A split onto shards with room stayed in `filling`. 0.4.0 did not have this bug.

## Cause
Since [an earlier fix](child-misses-the-resplit.md), a parent lent its files only once it had applied the log's newest commit.

## Fix
That wait is gone, as [children now carry out their parent's directives](cancelled-child-misses-the-resplit.md).

## Test
`resplit::a_parent_lends_its_files_although_it_applies_no_new_commit`, in the simulation.

## Cost
None.
