# A shard that waits to be adopted does not close the cluster

This bug is open.

**Found by** a model, which read the changed tests. An earlier test had asked for the closure, and its replacement did not.

**How it shows.** A shard follows two forced recoveries and saves a delete. Both recoveries are lost, and a third is opened without that shard, as if its map did not list it.
When the shard returns, the status lists it in `awaiting_adoption`. The cluster stays open meanwhile, with a peer that holds the deleted filing.

**Cause.** The shard remembers a later era than the log's, so it takes the log for an old disk and does not follow it.

**Fix.** None has been tried.

**Test.** `strays::a_shard_that_followed_two_lost_recoveries_closes_the_cluster_while_it_waits_to_be_adopted` is expected to fail.
