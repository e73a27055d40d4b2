# A sealed finding's veil had the wrong drafts

**Found by** a tester, a model, on real processes.

**How it showed.** A draft was sent again over its correction, and found sealed. The veil covered the correction too, yet let it pass when it was sent anew. If the draft had come twice, the veil withheld every new correction instead: `sealed_finding_forgets_drafts.py`.

**Cause.** The veil kept the drafts that its doubt had listed, or none if a put had come since.

**Fix.** A settlement reads the held row, and adds its drafts.

**Test.** `tests/bugs/fixed/sealed_finding_forgets_correction.py`.

**Cost.** One more call to the shards for each settlement.
