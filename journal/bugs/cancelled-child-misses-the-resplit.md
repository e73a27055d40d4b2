# A cancelled split's child came back with the old words

## Found by
A model that tested the fixes of splits on real processes.

## How it showed
A child's shard was down while its split was cancelled and the parent resplit its filings. In the next split it went on from its own copy, and a hold lost hits.

## Cause
A directive told one partition to resplit its oldest rows. A child could not tell which of its rows those were, and ignored it.
Three checks kept splits and directives apart, and a kept copy or a directive that was saved late got past them.

## Fix
A directive names its documents' keys, and every store that holds one resplits it. A split no longer waits for the job.
Directives of 0.4.0 that are still in the log do what they did, and a parent lends only a checkpoint that is past them. A child's copy that 0.4.0 made before such a directive still ignores it.

## Test
`resplit::a_cancelled_child_that_returns_in_the_next_split_follows_its_parents_directives`, in the simulation.
The store's `resplit::a_parent_and_its_children_carry_out_each_others_directives_however_late` covers late ones.

## Cost
A new kind of directive, of 16 bytes for each filing. The sender reads each text twice.
