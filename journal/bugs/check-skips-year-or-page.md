# A wrong year or page passed in several common forms

**Found by** a model that tested e40569fe, with `counsel/year_or_page_is_not_read`.

**How it showed.** California's and New York's years, `901 and 905`, `supra note 3, at 903` and `Id. 903` passed.

**Cause.** The parser stopped at what it did not know, and said nothing.

**Fix.** Those forms are read. Any other number after a citation is listed, as is a page or a year that the filing does not show.

**Test.** The lines under "Years and pages" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** 6-9% of real citations have a part that is listed, mostly pages of notes or of a parallel reporter.
