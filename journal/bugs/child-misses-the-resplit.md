# A split's child kept the old words

## Found by
A model that tested splits on real processes.

## How it showed
A shard that had been down while filings were resplit returned during a split. Children that copied it lost hits under a hold, and disagreed with their peers.

## Cause
It lent a checkpoint from before the directives to resplit, and a child ignores those of its parent.

## Fix
A child asks the log for its newest keyword commit, once, and names that to the parent. The parent lends only when it has applied that commit, and has checkpointed every directive that it has applied.
That [stalled a full parent](full-parent-never-lends.md), and gave way to [directives that name their filings](cancelled-child-misses-the-resplit.md).

## Test
`resplit::children_get_the_new_words_from_a_parent_that_was_away_during_the_job`, in the simulation.

## Cost
A child's copy begins later by one barrier and by its parent's keyword lag. `LendFiles` has one more field.
