# Three leads in the dense stage that showed no fault

A review of the journal and the docs listed them.

**Recall under 0.95 in benchmarks.** One window of a dump had 0.93, and two runs found 34 of 36 and 37 of 39 fresh neighbours. Those were few samples. With 2,000 checked answers a run, and 300,000 documents of either workload,
every window of Dump, Drift and Mass seal had 0.967 or more. Each run found 0.988 or more of over 4,000 fresh neighbours, and each kind of search had 0.98 or more.

**Two builds gave different dense digests on long filings.** Neither was released, and the rules of version 3 changed in several commits between them. We did not repeat that run: a dense search for plain words reads no text.
`released.rs` in the vector tests records the answers of each version, now also of 4 and 5, and the cluster test `replays` those of both releases' holds.

**What an erasure leaves.** A sealed revision that a writer delivers again is stored until the next erasure. The log saves a batch before any shard, which has the tombstones, sees it, so no erasure can cover what comes later.
`no_trace` shows that one which was delivered after its seal goes. A centroid can be a mean of three sampled rows. The newest rows may be sampled twice, so that is at least two filings, and never one.
