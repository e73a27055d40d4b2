# A PDF draft's footnote was read as part of the text

**Found by** a model that tested e40569fe, with `counsel/pdf_footnote_breaks_into_text`.

**How it showed.** A quotation across the page's end was not found, and an `Id.` took the note's case.

**Cause.** Footnotes stayed where they were printed.

**Fix.** They are moved out of the text, and each is read where it is called. So a quotation whose citation is in one is tested too.

**Test.** `footers_and_footnotes_part_no_sentence` in `crates/index/brief/tests/layouts.rs`.

**Cost.** None was measured.
