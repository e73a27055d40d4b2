# One old shard disk made a second cluster

## Found by
A tester, a model, on e40569fe.

## How it showed
Two replaced voters woke beside a shard with a disk from before the recovery. Their gateway showed a sealed filing and confirmed a delete that was lost, although three nodes within reach knew better.

## Cause
The fence took any one shard's yes and ignored every no, and barriers did not pass it at all.

## Fix
Each voter keeps asking around, and one answer from a later era stops its writes and barriers. [The decision](../a-no-outweighs-a-yes.md) has the options.

## Test
`one_log::frozen::woken_voters_confirm_and_show_nothing_beside_a_shards_old_disk` and `woken_voters_confirm_nothing_beside_a_shard_that_was_said_to_be_off`, in the simulation.

## Cost
A voter that starts, or was paused for 3 s, takes up to 0.5 s longer to serve if some node is silent. A recovery by mistake that a shard has followed now stops the true log too, until it is undone.
