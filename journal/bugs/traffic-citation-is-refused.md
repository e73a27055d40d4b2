# `traffic citation: probable cause` was refused

**Found by** a tester of queries, a model.

**How it showed.** It was taken for a field with a stray space.

**Cause.** `citation:` in any short query was.

**Fix.** After another word, it is a field only if a number follows.

**Test.** `a_citation_with_no_number_is_a_subject`.

**Cost.** None.

**What remained.** `ju(brennan) NOT privacy` was refused [until 0.6.0](../whole-numbers.md#the-grammar).
