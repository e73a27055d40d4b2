# Under lag, a call to withhold bound no backup

**Found by** a tester, a model, on real processes.

**How it showed.** At a lag of 7 s the call got 200, and a restore then showed a revision that it hides when there is no lag. No release had this.

**Cause.** [To end under lag](sweep-never-ends-under-lag.md), the call recorded an end with no sweep.

**Fix.** If the commit that the index has applied shows no match, the call also records an end that was swept at that commit. With `ended`, that commit stands for the time given.

**Test.** `a_call_to_withhold_binds_the_backups_that_the_index_can_vouch_for`.

**Cost.** A second end. A backup from within the lag is not bound unless its restore has `--seals-from`.
