# A PDF table lost its rows' numbers

**Found by** a tester, a model, on e40569fe.

**How it showed.** An exhibit list and a verdict's counts were stored without them.

**Cause.** Any long column of 1, 2, 3 was taken for line numbers.

**Fix.** A column stays if it has a heading or rules, or if each number has a row that does not run on. Asking a quarter of a full page's lines to run on kept the numbers on the first pages of 3 opinions in 12, and cost `/p` a point in `benchmarks/pdf_text.py`. Two lines now do. Numbers that are dropped are named. Keeping all was rejected, since ruled paper's need not be level with its lines.

**Test.** `a_tables_numbers_and_dates_stay_in_their_rows` in import's `pdf_content.rs`.

**Cost.** Each pleading on ruled paper gets a warning. A full page of short lines, as in a transcript, keeps its numbers, which phrases pass over.
