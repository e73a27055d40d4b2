# The audit log named a delete that the leader turned away

**Found by** a tester, a model, on real processes.

**How it showed.** At a lag of 3 s, a late revision 2 matched a rule after public revision 3 was confirmed. The writer hung up, so the logged delete had no outcome. Importing the log deleted revision 3. No release had this.

**Cause.** A put was [judged by what a lagging index had](sweep-never-ends-under-lag.md), and its delete was announced before the leader had checked that look.

**Fix.** The leader checks such a look, and each of a sweep's, in an empty write before anything is announced.

One case stays open. A correction lands between that check and the delete, the outcome is never logged, and the log is imported. In 0.4.0 that race deleted the correction at once. [The design](../seals-without-guesses.md#the-other-parts) ends it.

**Test.** `no_delete_is_announced_for_a_put_that_a_confirmed_revision_has_replaced`.

**Cost.** One more commit for each page of a sweep, and for a matching batch while the index lags by over 1 s.
