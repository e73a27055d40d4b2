# A cluster opened while the only shard that had seen a delete was down

**Found by** a tester (a model), with `opened_while_witness_is_down`.

**How it showed.** After a forced recovery and `tidemark open`, a deleted filing was shown until that shard returned.

**Cause.** The opening asked only the running shards what they owed.

**Fix.** It is refused while any shard on the map is down. `tidemark admin forget` is the operator's word that a disk is gone.
A shard that joined only in the lost commits is on no surviving map, so nothing waits for it. It hands over when it returns.

**Test.** `forced_recovery::the_cluster_stays_closed_until_a_shard_that_is_down_has_returned_or_is_forgotten`.

**Cost.** One command for each lost shard. A partition's last replica can't be forgotten, so the cluster stays closed until one is ready.
