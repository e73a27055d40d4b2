# A power cut took confirmed seals out of the audit log

**Found by** a tester, a model, who cut the power to a gateway's disk.

**How it showed.** None of 20 confirmed deletes was in the log ten seconds later, and a recovery from that log showed their filings.

**Cause.** Nothing synced the live file or its name.

**Fix.** A change waits until its first event is synced. One thread syncs for all the events that are waiting.

**Test.** `a_line_is_kept_only_by_a_sync_that_began_after_it_was_written`, which is of the new code and so can't run on the old. The tester's script needs a loop mount.

**Cost.** One sync before a batch with deletes or veils, a hold or an admin's change. Searches and other puts have none.
