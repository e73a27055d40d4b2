# `Id.` after a cite of the record was taken for a case

**Found by** a model that tested e40569fe, with `field/id_after_record_takes_case`.

**How it showed.** After `ROA.123` or `Answer at 4`, a sound draft failed.

**Cause.** The list of papers was short, and needed a space before the number.

**Fix.** More forms are known. After an unknown name with a page, an `Id.` is listed.

**Test.** `the_record_and_the_laws_are_no_cases` in `crates/index/brief/tests/layouts.rs`.

**Cost.** None was measured.
