# A bulk delete stopped all searches until long after it ended

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** Eight connections saved 21 million deletes in 15 s. Every search got 503, until 33 s after the last.

**Cause.** Every search waits until the shards have noted all saved deletes. The log saves three times as many a second as a shard notes, and nothing slowed the writer.

**Fix.** A batch is still saved at once. But with 50 deletes or more, its answer waits while its gateway has over its share of 64,000 for each partition unnoted, or the index lags by over half its bound. Each wait is bounded by the batch's size. Waiting before the save was rejected: it would hold back the seals themselves, and could make a batch miss its last commit.

**Test.** `a_bulk_delete_waits_for_shards_that_trail_and_a_single_seal_does_not`.

**Cost.** A batch of 10,000 deletes may wait 5 s while a shard is stuck, and 0.5 s under lag. Hundreds of connections that all send such batches can still outrun a shard.
