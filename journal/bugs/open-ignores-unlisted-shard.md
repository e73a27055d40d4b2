# `open` did not wait for a shard that had joined in the lost commits

## Found by
A tester, a model, on e40569fe.

## How it showed
The recovery demanded the shard in `--without`, but the status never listed it. `open` succeeded, and a search showed a filing whose seal only that shard had.

## Cause
`open` goes by the map, which was the survivor's. The recovery learnt of the shard from another shard's files, and told nobody.

## Fix
From level 8 on, the recovery adds every shard that it has heard of to the map, as down, before the indexes restart.

## Test
`one_log::frozen::a_recovery_needs_every_shard_even_one_that_the_survivor_never_heard_of`, in the simulation.

## Cost
Such a shard must return or be forgotten before the cluster opens.
