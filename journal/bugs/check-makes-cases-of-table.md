# A table of authorities yielded cases that were not found

**Found by** a model that tested e40569fe, with `field/table_of_authorities_makes_cases`.

**How it showed.** One line's page and the next line's rule became `2 Fed. R. Civ. P. 56`.

**Cause.** Lines were joined, and a rule could pass for a reporter.

**Fix.** Numbers after a row of dots or a tab end their paragraph and are dropped, and no rule is a reporter.

**Test.** `a_caption_and_a_table_of_authorities_cite_no_further_case` in `crates/index/brief/tests/layouts.rs`.

**Cost.** None was measured.
