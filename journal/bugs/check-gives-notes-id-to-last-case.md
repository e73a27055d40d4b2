# A footnote's `Id.` went to the brief's last case

**Found by** a model that tested e40569fe, with `counsel/id_in_footnote_takes_last_case`.

**How it showed.** A right page was a fault, and a wrong one passed.

**Cause.** Notes were read in the order of the text, at its end.

**Fix.** A note is read where it is called. An `Id.` that may mean the text's last authority or the last note's is listed.

**Test.** `an_id_whose_case_is_in_doubt_is_listed` in `crates/index/brief/tests/layouts.rs`.

**Cost.** None was measured.
