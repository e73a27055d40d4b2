# A late draft replaced a correction that another index had deleted

**Found by** a model, with seed 5 of the simulation's `--load splits`. The split had no part in it.

**How it showed.** A revision was corrected, and then deleted in the token index. A copy of its draft without `stamp` then replaced the correction in the keyword index.
Neither could be read, but the draft's words counted in BM25's statistics until that index had the delete. Another filing scored 1.6045 where 1.6022 was right.

**Cause.** The gateway took a deleted revision for one that the index does not hold, so the draft got the stamp of a new revision.

**Fix.** A put without `stamp` gets stamp 0 if the index still holds its deleted revision. It is neither compared nor refused, which would tell of the sealed content.

**Test.** `corrections::a_late_draft_replaces_no_correction_that_another_index_has_sealed`.

**Cost.** None: the look-up had the answer already.
