# A writer's kept ops undid a later correction

**Found by:** A model tester, on real processes.

**How it showed:** A call failed in an outage, and its filing was then corrected. The next call sent the kept draft, which won.

**Cause:** Each batch took its stamp when it was first sent, which could be long after its call had ended.

**Fix:** A call takes one stamp for all its batches. If it ends without one, its puts get the newest commit that the client knew when it began, and those that lose raise `NotSaved`.

**Test:** `test_puts_that_were_kept_without_a_stamp_lose_to_a_correction_and_say_so` and `test_the_batches_behind_one_that_failed_keep_their_calls_stamp`.

**Cost:** Puts that were kept without a stamp wait until they are searchable. One that was meant to correct a draft of another client may have to be written again.
