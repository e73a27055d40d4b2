# A PDF list that filled its page lost its numbers

**Found by** a tester, a model.

**How it showed.** A list of 25 rows, of which two began in lower case, was taken for ruled paper.

**Cause.** Any row in lower case counted as prose that ran on from the row above.

**Fix.** A line runs on only if the one above ends no sentence. A few such lines show ruled paper only if they finish a sentence.

**Test.** `a_bare_list_that_fills_its_page_keeps_its_numbers_if_a_few_rows_are_in_lower_case` in `pdf_content.rs`. It was expected to fail before the fix.

**Cost.** A page of ruled paper with hardly any running prose keeps its numbers. A list with a quarter of its long rows in lower case and no stops still looks like prose.
