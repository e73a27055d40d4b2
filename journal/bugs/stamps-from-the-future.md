# A put's stamp can be above every commit

A recovery is forced on one voter, and clients' commit numbers step by 2^41 and a random amount. That voter is lost too, and a second recovery is forced on one that never heard of the first.
It took a step of the same size, so about half of the time its numbers were lower, and nearly always if the first had been restarted. The shards keep the puts from between the two, with their stamps.
Every correction of such a put then got 200 and did nothing, for years. Reading how the step is chosen suggested it, and a simulation confirmed it.

Each recovery skips a million of the log's own numbers beyond the furthest shard. So the length of the skip bounds how many recoveries a shard can have followed, and the step is now taken that many times, up to 64.

If no such shard answers during the second recovery, nothing tells of the first, and the fault remains. So it does if the voter's log is over a week old, since the count is then at its limit both times.
Lowering the stamps in a handover is not enough, because the replica that a partition goes on from keeps its files. A whole fix needs each store to know its highest stamp, and the log to step again when a shard returns with one that is too high.
