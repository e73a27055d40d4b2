# Many writers of new words abort a small shard

**Found by** a tester, a model, on e43ee5f9.

**How it shows.** Sixteen writers of new words abort a shard whose data is limited to 2 GiB, and it aborts again at its restart. That happened in three runs of three. One writer, or 4 GiB, survived one run each.

**Cause.** Not traced. From reading, batches that wait for [the backlog](distinct-words-fill-memory.md) don't ask again whether the vocabulary is full.

**Open.** No fix was tried, and no test shows it.
