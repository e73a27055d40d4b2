# After 32 restarts, a hold could pin other commits than were asked for

**Found by** a tester (a model), with `aging/r32`.

**How it showed.** After 40 restarts of the log and a trim, four holds on different commits all named the same other one. An older `at` got 400 in place of 410.

**Cause.** The log remembered only its last 32 steps and gaps, even above the retention floor. A gateway turned a forgotten number into the nearest earlier one, or into 0.

**Fix.** Steps and gaps stay while they are above the floor. An `at` whose number does not translate back to itself gets 410.

**Test.** `a_readable_commit_keeps_its_number_through_many_restarts…` in the sequencer, and `at_names_the_commit_that_had_that_number_or_has_expired` in the gateway.

**Cost.** A barrier carries a few more bytes for each restart beyond 32 within the retention.
