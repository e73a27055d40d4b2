# What the map's group saves, and what it only hears

**Problem.** A thousand nodes must join within a minute and learn of each other's failures, and the log must be trimmed by
what shards have checkpointed, though a shard can come back with an older disk than it reported.

**Reports in Raft, or in memory.** Saving each heartbeat would be a thousand entries a second, and a saved checkpoint
would outlive the disk that it describes: after a restore, the log would be trimmed on the word of a replica that no longer
has the data. So reports stay in the leader's memory. A new leader trims nothing for about a second. States are saved, since
they change seldom and any voter can then serve the same numbered map.

**The price of saving states** is that after a power cut the map says that everyone is ready. Marking everyone down at each
election would mend that, but would take healthy shards out of use on every change of leader. Instead each node's entry
holds a random number drawn at its start. A leader whose own entry is out of date knows that no leader has run since it
started, and only that leader calls the roll.

**Sending the map.** A whole map of 1,000 nodes is about 20 KB. With each heartbeat that would be 20 MB/s from the leader, and
with each join 20 GB while the cluster forms. Changes are batched into rounds, and clients long-poll any voter for the members that changed. In the
test with 1,000 shards arriving over 3 s of simulated time, the map settles in fewer than 30 versions, and one node's
later change costs another under 200 bytes.

**Zones.** Giving each new shard to the partition with the fewest replicas, with zones only breaking ties, fails on the order a, b, c, b with two
partitions of three: the second b lands beside the first, for good. Among partitions that still lack replicas, the zone now
comes first. A test tries all 720 orders of six shards in three zones. The cost is that counts can be uneven while a cluster with
zones has fewer shards than it was made for.

None of the rejected designs was built; their costs above are arithmetic.
