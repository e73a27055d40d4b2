# A spaced heading was stored letter by letter

**Found by** a tester, a model, on e40569fe.

**How it showed.** `M E M O R A N D U M` could not be found.

**Cause.** Spacing was measured only within one run of letters, and Chromium places each by itself.

**Fix.** Five or more letters with the same gap are joined, up to a space or a wider gap.

**Test.** `letters_that_are_spaced_one_by_one_make_words_and_digits_do_not` in import's `pdf_content.rs`.

**Cost.** Five single letters that are really apart, with no space in the file, are joined too.
