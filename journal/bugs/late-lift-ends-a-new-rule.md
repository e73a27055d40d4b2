# A late lift ended a rule that had been made again

**Found by** a tester, a model, on real processes.

**How it showed.** A lift without `land_within` arrived a second time, after its rule was made again. The docket's next filing was public.

**Cause.** A rule's id was the hash of its filter, and the sequencer ended whatever had that hash.

**Fix.** Once a filter has had a lift, its rule's id names the very order, as in `3fa9…-77c0…`. An old id then gets 404, unless it is the bare hash and `land_within` bounds the call. The gateway sends the sequencer the orders that it looked up, so its own pause can't end a later one either.

**Test.** `a_late_lift_without_a_bound_leaves_the_rule_that_was_made_again`.

**Cost.** A program that sends no `land_within` must take the id from the answer or the list, and not from an earlier rule. A late copy of the request that *makes* a rule still needs `land_within`.
