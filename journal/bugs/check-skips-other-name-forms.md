# A real citation passed under `Matter of Doe` or `Doe v Roe`

**Found by** a model that tested e40569fe, with `field/invented_name_is_found`.

**How it showed.** New York's forms, `In re Doe, a Minor` and a table's row were found under another case's citation.

**Cause.** Loose names were sought only at ` v. `, and a blank citation kept its name from the parallel one.

**Fix.** All those forms are read as names, and the detector lists any other `v.` or `In re`.

**Test.** The lines under "Names" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
