# A check did not see several forms

**Found by** a tester, a model.

**How it showed.** `Varghese (2019)`, `Harlow, 905.`, a page written `*905` and an uncited block with no indent passed in silence.

**Cause.** The detector knew names only by their `v.` or their reporter, and blocks only by their indent. A starred number was always a page mark.

**Fix.** It now lists a name with only a year, a court or a page, a name such as that of `the Varghese court`, a starred number where a citation's page stands, every block that is marked with `>`, and the words that follow a sentence such as `The Court said:`.

**Test.** The tests under `seen!` in `layouts.rs`, and `a_starred_page_is_listed_and_a_page_mark_is_not`. The first six were expected to fail before the fix. On a cluster without the fix, all 19 drafts under `seen!` passed, and so did 2 of the 5 starred pages.

**Cost.** A book that is cited as `Title (1990)` is listed, and so is a paraphrase after `The Court held:`. An indented line in capitals that nothing introduces still passes, since it looks just like a heading.
