# A division's number hid an invented citation

**Found by** a model that tested e40569fe, with `field/division_number_hides_citation`.

**How it showed.** Georgia's `271 Ga. 339 (2) (161 SCt 905)` was found by its second half alone.

**Cause.** The first was taken for a section, and then for part of the name.

**Fix.** A case's citation ends before any parenthesis.

**Test.** The lines under "Citations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
