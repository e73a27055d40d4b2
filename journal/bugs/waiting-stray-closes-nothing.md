# A shard that waited to be adopted did not close the cluster

**Found by** a model, which read the changed tests. An earlier test had asked for the closure, and its replacement did not.

**How it showed.** A shard followed two forced recoveries and saved a delete. Both recoveries were lost, and a third was opened without that shard, as if its map did not list it.
When the shard returned, the status listed it in `awaiting_adoption`. The cluster stayed open meanwhile, with a peer that held the deleted filing.

**Cause.** The shard remembers a later era than the log's, so it takes the log for an old disk and sent it nothing.

**Fix.** Such a shard closes the cluster, through a client that remembers no voters. `tidemark open` is refused while a shard on the map awaits adoption.

**Test.** `strays::a_shard_that_followed_two_lost_recoveries_closes_the_cluster_while_it_waits_to_be_adopted`.

**Cost.** The cluster stays closed until `admin adopt` and `open`. The shard takes a few seconds from its start to close it.
