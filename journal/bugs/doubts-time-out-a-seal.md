# A seal never ended on a shard with millions of distinct values

**Found by** a model that tested the store, with `lead_doubts_time_out_a_seal`.

**How it showed.** Among 10 million quoted numbers, the search for values in doubt took 4.6 of its 5 s. Seals got 503 again and again.

**Cause.** A listing may have to test every value of a field, and each retry began again.

**Fix.** A segment keeps the verdicts of its last 64 long listings. A retry, or the next page, recalls those and goes on.

**Test.** `a_listing_that_is_stopped_each_time_goes_on_where_it_was`.

**Cost.** At most two bits of memory for each tested value and kept listing, and next to none where few values pass.

**What remains.** A merge or a restart forgets a segment's verdicts. Recalling them, and going through the matching rows, must still fit in one call.
