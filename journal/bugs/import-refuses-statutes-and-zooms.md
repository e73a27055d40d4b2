# Import took statutes for dates, and enlarged text for hidden

**Found by** a tester, a model, before any release had it.

**How it showed.** It refused a column of `28 U.S.C. 1915` or `19-CV-2034`, and a page with `a:hover{transform:scale(1.05)}`.

**Cause.** Any letter beside a day and a year counted as a month, and the arguments of `scale()` were not read.

**Fix.** A word that may be a month must stand between the day and the year. A scale of a half or more hides nothing.

**Test.** `a_column_of_statutes_or_dockets_is_not_one_of_dates` and `only_a_scale_that_may_shrink_text_away_hides_it`.

**Cost.** A column with a short month that is not in the list is stored as text.

**Unused rules.** A rule was taken to reach every element that its selector ends in, so `.footer p{color:#fff}` refused any page. `selectors.rs` now compares all of an element's
classes, and its ancestors. `a_rule_that_reaches_no_element_hides_nothing` failed before. Which rule wins is still not worked out: a page in that doubt is refused.
A tester, a model, then found hidden text stored where a browser keeps an ancestor open for longer. So once a page needs any repair, each of its elements counts as a possible ancestor.
The test is `an_ancestor_that_a_browser_may_keep_open_still_hides`.
