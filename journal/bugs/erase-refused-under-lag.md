# With a hold and a lagging index, `tidemark erase` began nothing

**Found by** a tester (a model), with `erase_refused_under_lag`.

**How it showed.** With any hold, and an index 13 s behind, the command failed each time as it listed the holds.

**Cause.** Each listing waited 10 s for a replica to apply the newest commits.

**Fix.** It waits only for the seals, which replicas take at once, and for the holds' own commits. The erasure itself still waits before it ends any.

**Test.** `erasure::the_holds_that_an_erasure_would_end_are_listed_while_an_index_lags`.

**Cost.** The list may have a hold that a correction, not yet applied, will spare.
