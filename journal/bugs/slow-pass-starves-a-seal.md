# A seal by filter never ended if one pass took a shard over 5 s

**Found by** a model that read the listing's code.

**How it showed.** In the simulation, every listing of a slow shard got 503.

**Cause.** Each page makes one pass over the filter's matches, within a read's timeout. A retry began that pass again.

**Fix.** If the first try times out though every partition answers and has the commit, a second gets 35 s. A pass can't be much longer, since its commit expires after 60.

**Test.** `slow_listings` in the simulation.

**Cost.** Such a page wastes its first 5 s.

**What remains.** A longer pass never ends. `a_listing_that_is_repeated_ends_however_long_a_pass_takes` is expected to fail.
