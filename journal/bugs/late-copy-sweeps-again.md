# A late copy of a seal by filter acted again

**Found by** a model, by reading the code. The first case then showed on real processes.

**How it showed.** Without `land_within`, a copy of a `--through` seal that came after its end deleted filings that had been put since. A gateway that stalled after its check could also make a rule again within five seconds, after its lift.

**Cause.** Only rules were checked for being late copies, and each copy drew a new id for its order.

**Fix.** Such a seal gets 400 if the same one has ended and a match is shown. An id is now a hash of the cluster, its history and the ended orders with that filter, so the log knows a stalled copy and ignores it.

**Test.** `tests/bugs/fixed/late_copy_sweeps_again.py`, and `a_copy_that_was_named_before_a_lift_makes_no_rule`.

**Cost.** A caller that repeats a seal on purpose needs `land_within`. A call without it takes one more commit.
