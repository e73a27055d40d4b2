# A writer's stamp rose with each batch, and undid a correction

**Found by:** A model tester, on real processes.

**How it showed:** A call of 200,000 puts failed. Its last filing was corrected, and the next call brought the draft back. Also, `NotSaved` named a saved revision that was kept with a lower one.

**Cause:** To beat its own earlier puts, the writer raised a stamp by one before every batch. And an answer names losers by id alone.

**Fix:** No stamp is raised. A call takes a commit that is newer than the writer's last stamp. Of puts with one id, revision and stamp, only the last is sent. Kept puts of lower revisions go in a batch of their own.

**Test:** `test_no_stamp_rises_with_the_batches_or_calls_that_were_kept`, `test_calls_that_failed_in_turn_keep_their_order_and_undo_no_correction` and `test_a_kept_put_is_not_reported_because_its_earlier_revision_lost_to_it`.

**Cost:** A put whose call got no stamp can lose to the writer's own draft, if that landed unanswered. `NotSaved` then names it.
