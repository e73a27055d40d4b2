# A quotation that hid a negation was found

**Found by** a model that tested e40569fe, with `counsel/hidden_negation_is_found`.

**How it showed.** An ellipsis for `nowhere`, or a bracket for `did not,` passed.

**Cause.** The list of negations was short, and a comma ended the search for one.

**Fix.** The list is longer, and a negation that a bracket or an ellipsis hides in the quoted sentence lists the quotation.

**Test.** The lines under "Quotations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** With the rule for brackets, about 3% of true quotations are listed.
