# A backup of format 1 or 2 understated staleness

**Found by** a model, while it fixed [the later formats](restore-understates-staleness.md).

**How it showed.** A restored index was dated by the backup's commits, so a search with a limit could pass that the old cluster had refused.

**Cause.** Those formats have neither the writers' leads nor the times of missing filings.

**Fix.** Nothing is guessed: such an index counts as from 1970 until `staleness accept-backup`.

**Test.** `backup::age::a_backup_of_format_1_passes_no_limit_until_an_admin_accepts_it`.

**Cost.** After such a restore, watermarks no longer end the refusal of searches with a limit.
