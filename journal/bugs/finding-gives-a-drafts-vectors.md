# A hold gave a doubted draft's vectors once its redaction was found public

**Found by** a tester (a model), with `hold_gives_doubted_drafts_vectors`.

**How it showed.** A draft was doubted and held. Its redaction came with vectors of its own, and was found public. Reads and searches at the hold's vector commits then gave the draft's.

**Cause.** A settlement binds from a view's keyword commit, which a request can pair with any vector commit. Only veils had [marks](hold-gives-veiled-vectors.md).

**Fix.** A public finding is saved with a mark. Its text counts as a correction, and the vectors from before it as a draft's: they are sealed once that revision has others.

**Test.** The script, and `a_finding_that_a_redaction_is_public_gives_back_no_vectors_of_its_draft` in the store.

**Cost.** About 30 bytes for each finding. Vectors that a writer replaces under the found revision are withheld from past views even if the text never changed.
