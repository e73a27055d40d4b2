# A PDF table's dates left their rows

**Found by** a tester, a model, on e40569fe.

**How it showed.** All its dates were stored, and then all its events.

**Cause.** Only words that begin with a letter said which column was drawn first.

**Fix.** Any word on the left that is drawn after the right column has begun keeps the rows together. That also mended justified lines in a real opinion, which had been cut at a gap.

**Test.** `a_tables_numbers_and_dates_stay_in_their_rows` in import's `pdf_content.rs`.

**Cost.** None.
