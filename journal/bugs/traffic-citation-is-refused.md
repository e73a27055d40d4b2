# `traffic citation: probable cause` was refused

**Found by** a tester of queries, a model.

**How it showed.** It was taken for a field with a stray space.

**Cause.** `citation:` in any short query was.

**Fix.** After another word, it is a field only if a number follows.

**Test.** `a_citation_with_no_number_is_a_subject`.

**Cost.** None.

**What remains.** `ju(brennan) NOT privacy` is refused, since the keyword index can't list filings by what they lack. `a_field_with_only_an_exclusion_is_taken` is expected to fail.
