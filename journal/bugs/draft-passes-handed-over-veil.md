# After a forced recovery, a draft passed its veil

**Found by** a model, by reading the code, and then on real processes.

**How it showed.** A recovery lost the cluster's only seal by filter, and a shard kept its veil. The draft was sent anew, got a plain 200 and was shown.

**Cause.** A gateway looked up no veils while the log knew of no order.

**Fix.** They are always looked up once a shard has come through a forced recovery. A first attempt noted in the log when veils were handed over, but a shard that keeps its files hands over nothing.

**While the only shard with the veil was away,** a draft still passed. Looking up from the recovery on stopped all keyword puts until a shard was back, which nine simulated
stories forbid. So a shard tests its veils against the puts since a recovery before it is ready, and doubts the drafts.
`a_draft_that_comes_before_its_veil_returns_is_withheld` failed before.

**What stays,** by reading alone. A shard that hands its veil to a peer makes that test only once it has copied the peer. The cluster can be opened before then, and the peer shows the draft meanwhile.

**Test.** `tests/bugs/fixed/draft_passes_handed_over_veil.py`.

**Cost.** In such a cluster each keyword batch makes a round trip to the shards, as in one that has had a seal by filter.
