# A short name in marks was tested as a quotation

**Found by** a model that tested e40569fe, with `field/short_name_is_taken_for_quotation`.

**How it showed.** `(hereinafter “Venn II”)` failed a sound draft.

**Cause.** Anything in marks in a citation's parenthesis was that case's.

**Fix.** A parenthesis with only a few capitalised words in marks defines a name.

**Test.** `a_short_name_in_marks_is_no_quotation` in `crates/index/brief/tests/layouts.rs`.

**Cost.** None was measured.
