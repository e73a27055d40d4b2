# A hold gave a doubted draft's vectors once its redaction was found public

**Found by** a tester (a model), with `hold_gives_doubted_drafts_vectors`.

**How it showed.** A draft was doubted and held. Its redaction came with vectors of its own, and was found public. Reads and searches at the hold's vector commits then gave the draft's.

**Cause.** A settlement binds from a view's keyword commit, which a request can pair with any vector commit. Only veils had [marks](hold-gives-veiled-vectors.md).

**Fix.** A public finding is saved with the mark of a correction. Vectors of lower revisions are sealed once the found revision has its own. So are that revision's vectors from before the finding, if it has had another text.

**What failed.** At first all vectors from before the finding counted as a draft's. A tester (a model) showed that a hold then lost a filing that had only ever had one text, once it was embedded again: `finding_takes_vectors_from_hold`.
It also found that a veiled filing's correction got no mark if it needed a finding, so that its own vectors were sealed: `finding_hides_veils_mark`. The one mark mends that too.

**Test.** The three scripts, and `a_finding_that_a_redaction_is_public_gives_back_no_vectors_of_its_draft` in the store.

**Cost.** About 30 bytes for each finding. A finding that was made before this fix, or that a forced recovery lost and a shard gave back, has no mark.
