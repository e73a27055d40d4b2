# A patch had its filings encoded again

**Found by** a tester, a model.

**How it showed.** After a patch of one field, `encode` made the filing's vectors again, so a large patch held its watermark back. With no bookmark it made every vector again.

**Cause.** `changes` did not say which text a vector was made of, though rows keep its hash from level 8 on.

**Fix.** It names the indexes that are `up_to_date`, and `encode` passes over those filings. An equal hash is not enough: if a text was changed and set back, vectors of the one between may still be on their way, and only a newer put stops them. So the vectors must also have come after the text's last correction.

**Test.** `tests/bugs/fixed/patch_is_encoded_again.py`, which failed before the fix, and `a_patch_is_not_encoded_unless_the_text_was_set_back_or_its_vectors_name_none`.

**Cost.** A shard hashes each listed text whose vectors name one, once. Vectors with no hash are still made again, once.
