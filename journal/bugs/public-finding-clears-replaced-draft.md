# Finding a redaction public also cleared its draft

**Found by** a tester, a model, on real processes.

**How it showed.** A doubted draft was replaced, and the new text was settled as public. A receipt then showed the draft. So did a restore, if the follower had missed the doubt.

**Cause.** The settlement ended the doubt over both texts, although the admin had seen only the second.

**Fix.** A public finding leaves [a note](../../crates/base/seals/src/unjudged.rs) of the doubted put if another has replaced it, and receipts withhold that put. A restore [doubts it again](restore-shows-a-draft-in-doubt.md).

The first fix veiled that put, and a tester showed that this sealed public data for good. The put may have the very text that was found public. The veil also covered the revision's earlier puts, and in another cluster any that was sent with `only_if_newer`.

**What stays.** Outside a refill, a draft that only an ended seal matches is shown if it is sent anew: `tests/bugs/open/replaced_draft_returns_after_public_finding.py`.

**Test.** `public_finding_clears_replaced_draft.py` and `late_follower_restores_doubted_draft.py` in `tests/bugs/fixed`, and the three `public_finding_veil…` scripts there.

**Cost.** Receipts go on withholding such a put, even if it was public.
