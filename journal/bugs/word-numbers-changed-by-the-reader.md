# Word's numbers were changed by the reader

**Found by** a tester, a model, on f1e64cc4.

**How it showed.** A paragraph that was raised as a whole gave `¹² 0` for 120. A fraction of sums gave `100+20/4+6`. A bare section break took a number of its list, and `AUTONUMLGL` counted straight through all levels of headings. The hidden words of a `MACROBUTTON` were stored.

**Cause.** Height was measured from the unshifted line. The other rules were missing, and a field had only the look of its last mark.

**Fix.** Height counts from the paragraph's least shifted run, and sums get brackets. A bare break is not counted, as in LibreOffice. Automatic numbers on several levels are named in a warning. A field is hidden if part of its code is.

**Test.** Five tests in `word_content.rs`, from `digits_of_a_paragraph_that_is_shifted_as_a_whole_stay_on_their_line` on.

**Cost.** Those automatic numbers are left out. Nothing was compared with Word itself.
