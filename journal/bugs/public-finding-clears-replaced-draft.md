# Finding a redaction public also cleared its draft

**Found by** a tester, a model, on real processes.

**How it showed.** A doubted draft was replaced, and the new text was settled as public. A receipt then showed the draft. So did a restore, if the follower had missed the doubt.

**Cause.** The settlement ended the doubt over both texts, although the admin had seen only the second.

**Fix.** A public finding veils the doubted put if another has replaced it.

**Test.** `public_finding_clears_replaced_draft.py` and `late_follower_restores_doubted_draft.py` in `tests/bugs/fixed`.

**Cost.** Receipts go on withholding such a put, even if it was public.
