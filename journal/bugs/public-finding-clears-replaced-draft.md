# Finding a redaction public also cleared its draft

**Found by** a tester, a model, on real processes.

**How it showed.** A doubted draft was replaced, and the new text was settled as public. A receipt then showed the draft. So did a restore, if the follower had missed the doubt.

**Cause.** The settlement ended the doubt over both texts, although the admin had seen only the second.

**Fix.** A public finding leaves a note of the doubted put if another has replaced it, and receipts withhold that put. A restore [doubts it again](restore-shows-a-draft-in-doubt.md).

The first fix veiled that put, and a tester showed that this sealed public data for good. The put may have the very text that was found public. The veil also covered the revision's earlier puts, and in another cluster any that was sent with `only_if_newer`.

**A draft that was sent anew** was still shown outside a refill, if only an ended seal matched it. The finding now also notes the digests of the texts that the held one replaced, and a put with one of them is doubted:
`tests/bugs/fixed/replaced_draft_returns_after_public_finding.py`.

**What stays.** A doubt over a whole filing does not name its put, so it leaves no such notes: `tests/bugs/open/replay_shows_unjudged_draft.py`.

**Test.** `public_finding_clears_replaced_draft.py` and `late_follower_restores_doubted_draft.py` in `tests/bugs/fixed`, and the three `public_finding_veil…` scripts there.

**Cost.** Receipts go on withholding such a put, even if it was public.
