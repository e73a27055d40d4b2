# Import joined table cells, and footnote numbers to sections

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** The cells `15` and `.25` became `15.25`, and `§ 1983` with a link to note 2 became `§ 19832`. A raised `3, 4` became words.

**Cause.** Cells were parted only before a letter or digit, and a footnote's link was known by two classes alone.

**Fix.** Cells are always parted. A number right after a word is a footnote's if it links within a page or CSS raises it.

**Test.** `cells_stay_apart_whatever_they_begin_with` and `a_linked_or_raised_number_does_not_join_the_word_before_it`.

**Cost.** None.
