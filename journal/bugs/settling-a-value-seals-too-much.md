# Settling a value's doubt as sealed took public text

**Found by** a tester, a model, on real processes, and then by looking for the same mistake in imports.

**How it showed.** An imported rule for `24-cv-1138` doubted revision 1 in `24-CV-1138`. Revision 2 was shown, yet `settle --sealed` deleted it for ever. Another filing's later corrections were dropped or withheld.

**Cause.** The sweep's doubt hid less than its settlement sealed. Its veil had no values, since none met the rule, and so covered the whole revision. A settlement also forgot its veil's drafts.

**Fix.** A doubt hides all that its settlement would delete. Its veil has the row's own values in the rule's fields, and keeps its drafts if no other put has come.

**Test.** `imported_value_doubt_seals_public_text.py` and `correction_dropped_after_value_doubt.py` in `tests/bugs/fixed`.

**Cost.** Such a filing's later revisions wait for the admin too.
