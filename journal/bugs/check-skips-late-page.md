# A page after the year, or after a bare name, was not read

**Found by** a model that tested e40569fe, with `field/wrong_year_or_page_passes`.

**How it showed.** `712 U.S. 340 (2011), at 347` and `Venn at 999` passed.

**Cause.** A page was read only right after a citation.

**Fix.** Both are read, and an unknown name with a page is listed.

**Test.** The lines under "Years and pages" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
