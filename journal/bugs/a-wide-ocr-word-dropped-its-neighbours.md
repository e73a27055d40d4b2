# A wide OCR word dropped its neighbours

**Found by** a tester, a model, on f1e64cc4.

**How it showed.** Two of 32 made photocopies lost words with no warning, one of them `See 42 U.S.C.`.

**Cause.** Tesseract gave one word a box across much of its line. Words under it, from the fourth on, were taken for a second layer.

**Fix.** Words that are drawn one after another along a line are of one layer.

**Test.** `an_ocr_word_that_is_far_too_wide_takes_none_of_its_line_away` in `pdf_content.rs`.

**Cost.** None.
