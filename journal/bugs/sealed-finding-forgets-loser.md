# A sealed finding's veil travelled without the notes of lost drafts

**Found by** a tester, a model, on real processes.

**How it showed.** A draft lost to a doubted put, which was then found sealed. After a restore from an earlier backup, that draft passed the veil.

**Cause.** [Moving those notes to the shards](resent-draft-lifts-veil.md) took them out of the log. Rules and sweeps repeated them, but settlements did not.

**Fix.** They do too.

**Test.** `tests/bugs/fixed/sealed_finding_forgets_loser.py`.

**Cost.** One more look-up for each settlement.
