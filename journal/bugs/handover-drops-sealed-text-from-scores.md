# Scores were wrong after a handover

**Found by** a tester, a model.

**How it showed.** A forced recovery lost a text, and a delete in the dense index that sealed it. A replica handed over the delete but not the text, and other filings' scores changed.

**Cause.** A handover left out every sealed put. But a text counts in the statistics until the keyword index itself deletes it.

**Fix.** Such a text is handed over, after its seal. It is left out if an erasure has come between, since that would have deleted it, and must not be undone.

**Test.** `tests/bugs/fixed/recovery_drops_sealed_row_from_scores.py`, which failed before the fix, and `a_text_that_only_another_index_has_sealed_is_handed_over_unless_an_erasure_has_come_between`.

**Cost.** The sealed text is stored on its partition's other replicas until the next erasure, as it was before the loss.
