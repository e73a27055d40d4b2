# A new gateway followed a voter's disk from when it was the only one

**Found by** a model that read [the earlier fix](old-disk-of-a-sole-voter.md), which called this case unfixable.

**How it showed.** A cluster grew to three voters and lost power. The first returned with its disk from before, and a gateway with an empty folder had a seal confirmed that the other two never got.

**Cause.** The proof showed that the voter must restart unattended. It need not take a new gateway before any of its shards is back.

**Fix.** A sole voter that has restarted takes a gateway with an empty folder only once a shard or gateway has called that kept its own. That one knows of later voters, and stops it. `admin adopt` overrides this.

**What remains.** The disk lists no shard, or the node that calls has missed the growth too. The running nodes are then a whole cluster with one voter, of which none has seen a later commit.
That is [old disks with no witness](../old-disks-without-a-witness.md).

**Test.** `one_log::a_new_gateway_does_not_follow_an_old_disk_while_all_that_know_better_are_silent`.

**Cost.** With one voter and every shard down since its restart, a new gateway takes no deletes until it is adopted.
