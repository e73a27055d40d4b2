# After a restore, the finding on a redaction cleared its draft

**Found by** a tester, a model, on real processes.

**How it showed.** The draft was delivered again with its first stamp, or with `only_if_newer`. Its writer was told that it was withheld, but it was shown.

**Cause.** The put raised a doubt with the same nonce as in the old cluster, and the restored settlement ended that at once.

**Fix.** A put's doubt takes a nonce that its filing has not settled.

**Test.** `tests/bugs/fixed/restored_finding_clears_replayed_draft.py`.

**Cost.** None.
