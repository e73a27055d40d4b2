# Some operators were neither applied nor refused

**Found by** a tester of queries, a model.

**How it showed.** `"search warrant"%car` excluded nothing, and `"a" AND/OR "b"` required both. `NOT Fourth and Fifth Amendments` excluded only `Fourth`. `42 U.S.C. § 2000e!` found every `42`.

**Cause.** Each sign or word was taken for prose, and a root is no part of a citation.

**Fix.** They are refused, with what to write. Holds of earlier releases keep their readings.

**Test.** `an_operator_that_would_pass_for_prose_is_refused`.

**Cost.** A pasted sentence with `and/or` beside a quotation needs the plain syntax.
