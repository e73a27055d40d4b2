# Raised digits changed a Word file's numbers

**Found by** a tester, a model, on e40569fe.

**How it showed.** `§ 1983²` was stored as `§ 19832`, and a third as `13`.

**Cause.** Runs and a formula's parts were joined as they came.

**Fix.** Raised digits are written raised, as from a PDF file. A formula gets the signs that its layout stands for.

**Test.** `raised_digits_and_formulas_join_no_numbers` in import's `word_content.rs`.

**Cost.** None.
