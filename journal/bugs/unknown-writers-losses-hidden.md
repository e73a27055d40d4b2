# An index that knew no writers counted as fresh while edits were lost

**Found by** testers (models), with `one_watermark_ends_backups_staleness` and in the sequencer's tests.

**How it showed.** A search with a limit was answered from a lost edit's draft: after a restore once any writer had sent a watermark,
and after a forced recovery once the cluster was opened.

**Cause.** Both were taken to speak for writers that the index had never heard of.

**Fix.** Only `staleness accept-backup` and `accept-loss` do. Ticks of earlier releases replay as before.

**Test.** In the sequencer's `recoveries`: `a_first_watermark_does_not_vouch_for_the_other_writers_of_a_backup_that_knew_none` and the test before it.

**Cost.** Until that command, searches with a limit are refused, watermarks do not open the cluster, and an erasure of veiled filings waits up to 12 hours.
