# Another case's citation passed as a parallel one

**Found by** a model that tested e40569fe, with `field/parallel_citation_of_other_case`.

**How it showed.** It passed after a semicolon, in parentheses or after the year.

**Cause.** Only a comma or a square bracket made a citation parallel.

**Fix.** A citation of another reporter that only signs part from the last takes its name.

**Test.** The lines under "Citations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
