# Replaced voters confirmed deletes as their cut was mended

## Found by
A tester, a model, on f1e64cc4, while trying the fix for [one old shard disk](old-shard-disk-second-cluster.md).

## How it showed
Two voters and a gateway were cut off, not paused, and a recovery was forced without them. A shard returned with a disk from before, and the cut was mended.
For 0.9 s they confirmed deletes that the true log never had, although every node that knew better was within reach.

## Cause
Rounds in which nobody answered kept the fence open. So the shard's wrong yes counted at once, and the others' no only at the end of the next round.

## Fix
A yes that ends 3 s without one shuts the fence, until a round that began after it has asked every node. That round tries each call twice, since the first may wait for a connection that the cut swallowed.
A voter that lacks a peer and has no writes asks one shard each second, so that it does not take itself for cut off.

## Test
`one_log::frozen::voters_that_were_cut_off_confirm_nothing_beside_a_shards_old_disk`, in the simulation.

## Cost
A voter that was cut from a peer and from every shard serves up to 1.5 s later, if some node is still silent. For writes the rule is exact. A search could still slip in if the shard became ready before the voters first reached it.
