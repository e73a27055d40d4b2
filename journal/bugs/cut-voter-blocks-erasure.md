# One cut link between two voters stopped every erasure

## Found by
A tester, a model, on e40569fe.

## How it showed
The erasure was still `cleaning` after 210 s, and the cut voter said that it was compacting Raft's log.

## Cause
That voter never got the erasure's commit. The leader gave up on a silent node only if it was a shard.

## Fix
Any node that is out of the leader's reach for 30 s counts as away. So does a log node that lacks the commit and has had no other for 30 s, which covers a cut in one direction.

## Test
`lasting_faults::an_erasure_goes_on_without_a_voter_that_is_cut_from_its_leader`, in the simulation.

## Cost
Such a voter is named as away, and is not `ready` until the link is mended and it has cleaned itself.
