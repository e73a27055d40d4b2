# One trailing replica stalled a split for good

## Found by
A tester, a model, on e40569fe.

## How it showed
One of a new partition's three replicas trailed by 4 s. The split never switched, and more spares did not help.

## Cause
Each phase waited for every replica of every child, with no bound. The slow one counted as a replica, so the child got no spare.

## Fix
A phase passes over about a third of a child's replicas once the rest have been ready for 30 s. The child still needs two ready copies, in two zones if its parent has those.

## Test
`plan::tests::phases::a_split_ends_without_one_replica_of_three_that_trails_or_is_stuck`, in `tidemark-map`.

## Cost
A child may begin to serve while its third replica is still copying.
