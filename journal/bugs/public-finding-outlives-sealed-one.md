# A text that was found sealed passed its veil, if it had once been found public

**Found by** a tester, a model, on real processes.

**How it showed.** An admin found a text public, and under a later doubt sealed. It was sent again, and shown.

**Cause.** Any finding of a digest, of any age or cause, let it pass every veil with unknown drafts.

**Fix.** No finding passes a veil. Only an imported veil's own record of what its cluster showed does.

**Test.** `tests/bugs/fixed/public_finding_outlives_sealed_one.py`.

**Cost.** A text that was found public and replaced is doubted again if it returns.
