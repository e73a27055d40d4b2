# One cut link to a leader stopped a gateway's writes, and a shard's restart

## Found by
Two independent tests, of the log and of views, at the same time. The gateway's half was known from reading the code.

## How it showed
A gateway that reached two voters but not the leader gave 503 to every seal, and stayed ready. A shard in the same place never came back
from a restart, and its log advised a forced recovery.

## Cause
Orders, heartbeats and the map's calls back went only directly. A leader hands over only when no gateway at all reaches it.

## Fix
Once a direct call has got no answer, later ones also go through another voter. That covers every call to an index's leader, heartbeats, the
receipts' keys, an operator's commands, and the call back without which a shard's checkpoints don't count. A write that was sent both ways and
then fails is reported as possibly saved.

## Test
`cut_links::a_gateway_that_is_cut_from_any_one_voter_takes_seals` and
`cut_links::shards_that_are_cut_from_any_one_voter_restart_and_let_the_log_be_trimmed`, in the simulation.

## Cost
The first call after the cut waits 1.2 s for the link to count as silent. A call to a node that is down makes one more call. A gateway that is cut
from the map's leader shows no disk figures in status.

## What failed
Nothing that was tried. Handing over the lead was not tried: two nodes that are cut from different voters would pass it back and forth.
