# A quotation in square brackets went to the next case

**Found by** a model that tested e40569fe, with `field/bracketed_quotation_goes_to_next_case`.

**How it showed.** Another case's words passed, and the right ones failed.

**Cause.** Only round brackets were a citation's.

**Fix.** Square ones are too.

**Test.** The lines under "Quotations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
