# An ellipsis joined two judges' opinions

**Found by** a model that tested e40569fe, with `counsel/ellipsis_joins_two_opinions`.

**How it showed.** A quotation ran from the Court's words into a partial dissent, and was found.

**Cause.** Only the kinds of the two ends were compared, and an unknown kind agreed with any.

**Fix.** No match may have an opinion's heading inside it.

**Test.** The lines under "Quotations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** Each read filing's headings are found twice.
