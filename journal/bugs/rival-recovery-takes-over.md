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
The rival log is not made. A node that knows itself to be no voter is forced only once a shard has kept calling it for a leader, which shards do only when they have none.
Nothing is judged after the recovery, so a rightful one can't be turned down later. A barrier that has yet to settle also forgets its first seeds when it is given the map's voters.

## Test
`one_log::a_former_voter_that_is_cut_off_is_not_forced_until_the_cluster_has_lost_its_voters`.

## Cost
A recovery from former voters needs a running shard that knows one of them, and takes 3 s longer.

## The second fix
If a shard was cut off together with that node, or the node never learnt that it was replaced, the recovery was still accepted. From there it looks just like the loss of the voters,
so the rival log can't always be prevented. It is now harmless instead.

Each heartbeat names the era and the voters that its sender has followed. The leader of a later era refuses a sender that had none of its voters, until an operator adopts that node.
The recovery adopts those that are calling for a leader while it runs, and `tidemark admin adopt` any later ones. A node that has its true voters is not calling, so it is never adopted.
A recovery on a true voter has no such strangers, and takes no longer than before. One on former voters takes 6 s more.

`nodes_that_miss_the_voters_for_a_while_do_not_go_over_to_a_rival_log` and `a_node_that_was_away_follows_the_former_voters_only_once_it_is_adopted` test this.

| Other design | Why not |
| --- | --- |
| The operator's word for every node, after every recovery | A shard that was down during an ordinary recovery would no longer return by itself |
| Welcoming all nodes for 30 s after the recovery | The voters may go away within those 30 s, as they do in the test |
| The command calls each node | It has only the former voter's map, which may lack most of them |
| Adopting only those that the new leader has refused | This was built first. A recovery can end before any node has called its leader, so a node now also notes who calls while it does not lead |

## The third fix
A node with an empty folder, or one that had been away since the rival was a voter, still joined the rival. That cluster is closed to searches, but it takes writes:
in the simulation such a gateway acknowledged a seal that the true cluster never got.

Before a shard or gateway follows a later era, it calls the roll among all the log nodes that it and they know of, and has the rival's leader do the same. If either finds a working log of an earlier era, the node stays away.
Nodes that follow already are not asked, so a rightful recovery is not turned down later. If its lost voters return and work apart from it, new nodes wait until one of the two logs is stopped.
The cost is up to 3 s for each node after a recovery, and for each new one.

`a_gateway_that_is_new_or_was_long_away_does_not_follow_a_rival_log_while_the_voters_work` tests this.

No design can do more. In one history the voters are lost for good, the recovery is rightful, and a new gateway must join it. In another they work, but are cut off from the forced node, the operator and that gateway.
Those three get the same messages at the same times in both, so they do the same in both.

## What failed
The leader of a recovered map turned nodes away if it saw a leader of an earlier era before any shard or gateway had come to it. An independent test of recoveries
showed that a rightful recovery looks the same after a restart, if the lost voter has come back: the real log refused every node, and advised emptying its folder.
That was undone. A sound version has to store that nodes once followed the log.

Two designs were dropped before any code. Having the forced node give up its log destroys the cluster's last one if the judgement is wrong. Having nodes that went over
tell the old voters would let one gateway's cut link replace a working log.
