# Frozen voters confirmed writes after a forced recovery

This bug is fixed by [the fence](../the-fence.md), but for a second cluster. What follows is the fix of 0.5.0, which that replaced.

**Found by** a tester, a model, on 506b0334.

**How it showed.** Two voters froze, the third was recovered and got two new voters, and then went down. The frozen ones woke, and their gateway confirmed a delete that the cluster never got. 0.4.0 does the same.

**Cause.** They greeted only their old roster, and went on working until an answer came.

**Fix.** A voter that has stood still for 2 s confirms nothing and answers no barrier until it has asked its fellow voters and the shards which era they follow. If one names a later era, it waits for an operator. An entry that waited meanwhile is never confirmed, since the wait may end with the log set aside.

**What stayed open.** With the forced voter and all shards out of reach, the woken ones get the same messages as if no recovery had been forced. Waiting for the third voter would end service with one voter down after any pause.
A freeze that also stops the monotonic clock, as a suspended machine's may, is not noticed.
A tester also found that a rolling restart of the woken voters ends their wait, which is only in memory. A voter that starts has no list of shards to ask, and none was built. `tests/bugs/fixed/restart_ends_woken_voters_wait.py` showed this.

**Test.** `one_log::frozen` in the simulation. Its last test shows a second cluster, and is expected to fail.

**Cost.** After a pause of 2 s or more, a voter needs one round trip to each shard, or up to 1 s if a node is silent. Each confirmation and barrier reads the clock once more.
