# A recovery that was forced out of sight of the voters took the cluster over later

## Found by
A review of [an earlier fix](recovery-from-former-voters.md). The simulation then showed it.

## How it showed
A recovery was forced on a former voter while it and the operator were cut from the voters, which went on working. The cut healed, and nothing happened.
Later two voters were down for 15 s. The other nodes went over to the old, forced log: the cluster closed, and every commit since that voter's retirement counted as lost.

## Cause
After 5 s without a leader a node tries every log node, and a forced log has the later era. A log node that restarted also put its first barrier to its
`--join` list, saw that era, and was never ready again.

## Fix
- Until a shard or gateway has come to it, the leader of a recovered map looks every 2 s for a leader of an earlier era whose voters are all others.
  Once it has seen one, it turns other nodes away for the rest of its term. Its log says to empty its folder, or to restart it if the true log is lost after all.
- A barrier that has yet to settle forgets its first seeds when it is given the map's voters.

## Test
`one_log::nodes_that_miss_the_voters_for_a_while_do_not_go_over_to_a_rival_log`. It fails without either part.

## Cost
None in a cluster whose shards or gateways run.

## What remains
A node that reaches only the forced log while the cut lasts can't tell this from a true loss, and goes over. So do voters that the forced node is one of, as soon
as they hear from it. The cluster is then closed, as after any recovery, and the shards keep what they have applied.

## What failed
Two designs were dropped before any code. Having the forced node give up its log destroys the cluster's last one if the judgement is wrong. Having nodes that went over
tell the old voters would let one gateway's cut link replace a working log.
