# A copy of a correction was refused, and a deleted put was called lost

**Found by** a tester (a model).

**How it showed.** Once the leader had changed, a copy without a stamp of a correction that had just been confirmed got 409 `needs_stamp`, 30 times in 40.
And a put that waited to be searchable over a restart was listed in `lost`, though only a delete had taken it.

**Cause.** The look-up read whichever commit the shards had, and refused the put for the draft that it found there. Every unchecked put that was not held counted as lost.

**Fix.** A put without a stamp that meets a rival is looked up again, at its barrier's commit. If the index lags too far for that, the batch gets 503. At first the refusal stood. `lost` leaves out what a delete or a higher revision accounts for.

**Tests.** `a_copy_of_a_correction_that_the_shard_has_yet_to_apply_is_not_refused` and `an_unchecked_put_that_a_delete_has_taken_is_not_called_lost` in the simulation.

**Cost.** A refusal waits for the index's lag, up to 10 s.
