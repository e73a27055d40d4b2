# A split or a drain left a partition in one zone

## Found by
A tester, a model, on e40569fe.

## How it showed
A partition had copies in zones a, a, b and c, and both spares were in a. The split took the copies in b and c, and the loss of zone a then lost all 3,000 filings. A drain likewise let the only copy in b go while its successor was copying.

## Cause
A replica counted as surplus unless the replicas that *stay* were in two zones. So the last copy of the second zone always did.

## Fix
One test, `ZoneRule`, compares the zones with and without the leaver. Repairs, splits, drains, trades, trimming and the removal of kept copies use it. It no longer depends on where the voters are, since a partition in two zones outlives one whatever they do.

## Test
`plan::tests::zones::no_step_leaves_a_partition_or_most_voters_in_one_zone`, in `tidemark-map`. It runs 300 seeded histories of new nodes, drains, splits and losses. It also found that lowering the number of voters dropped the third zone's only one if that was catching up.

## Cost
A drain or a split that would give up a second zone waits for a node there. The status says so.
