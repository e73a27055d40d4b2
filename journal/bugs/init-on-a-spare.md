# `init` founded a second log on a spare

## Found by
An independent test of the log.

## How it showed
`init --if-needed` that named only a spare said that the cluster exists, and left four new Raft groups on that spare. After the
next change of leader a gateway sent its writes there. Of 199 acknowledged batches, 187 were never applied.

## Cause
`init` judged a node by its Raft files alone, and a spare has none. Separately, a client took the word of any log node that
called itself leader, and that is what turned the mistake into a loss.

## Fix
- A node whose folder names a cluster founds no group, and `init` looks for that before it asks any node to.
- A node that was founded on before it had joined sets those groups aside once it has. That also mends spares that 0.2.0 left so.
- Every call to a leader carries a mandate from the client's barriers: lineage, roster and length of log. A leader that lacks any
  of them refuses. Holds, rules and erasures go through the same envelope. Records are read from the map's voters only.

## Test
`one_log::init_founds_nothing_on_a_spare` and `one_log::a_new_spare_gives_up_the_groups_that_init_founded_before_it_joined`, in the
simulation. Both fail with the checks taken out.

## Cost
About 50 bytes on each call to a leader. A gateway passes no more barriers than before; a shard, a log node or a backup passes up
to one a second for each index whose leader it calls. A client that has never reached a majority of the voters can't write.

## What failed
Checking the acknowledgement after it arrives was the first plan. It leaves the order saved in the wrong log, and needs a barrier
for each write or a second cache. Sending what the client knows along with the order does neither.
