# A seal by filter passed over a veiled filing, and its matching correction was shown

**Found by** a tester, a model, on real processes.

**How it showed.** A party's filing was veiled for a wrong docket. The party was then sealed through that revision. The correction of the docket was shown, though it had that party.

**Cause.** A sweep lists no veiled row, and an ended seal tested puts only during a refill.

**Fix.** A put that would give a veiled filing a text is doubted if it matches a seal which may have ended since the veil. The veil's stamp says whether it may have.
Listing veiled rows would not do: a put that a rule veils is never stored, and an erasure removes the earlier ones.
So a correction that does not match is shown, as it is for a filing whose match has expired.

**Test.** The story "A seal that passed over a veiled filing doubts its matching correction", and `tests/bugs/fixed/seal_passes_over_veiled_filing.py`.

**Cost.** A keyword batch with a filing that has a veil asks the log for the ended seals, and judges each put of a filing that is still veiled.
A correction that first enters such a docket after its seal waits for an admin.
