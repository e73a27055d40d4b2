# While the shards' disks were full, a new shard could not join

## Found by
A tester, a model, on e40569fe.

## How it showed
With those full and one voter full or down, the new shard waited for good, and its log said only "not the leader".

## Cause
A newcomer's address must be saved by one shard or by every voter, and only Raft's files had reserved room.

## Fix
A log node's notes draw on Raft's reserve, and from level 8 on a shard keeps a small one of its own. A waiting node logs the leader's refusal rather than the last answer that it got.

## Test
`lasting_faults::a_shard_joins_while_the_others_disks_are_full_and_a_voter_is_down`, in the simulation.

## Cost
Up to 512 KiB of each shard's disk.
