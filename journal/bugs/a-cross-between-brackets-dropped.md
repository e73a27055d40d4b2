# A cross between brackets was dropped

**Found by** a tester, a model, on f1e64cc4.

**How it showed.** `(X) Granted`, with the cross typed on the form, was stored as `( ) Granted` with no warning.

**Cause.** The two brackets counted as marks that strike a letter out, and one lost letter is not reported.

**Fix.** Brackets are not such marks.

**Test.** `a_cross_that_is_typed_between_brackets_stays` in `pdf_content.rs`.

**Cost.** None.
