# `$50` was found in a case that says `$.50`

**Found by** a model that tested e40569fe, with `counsel/decimal_point_is_ignored`.

**How it showed.** A leading point could be dropped or added.

**Cause.** A point was kept only between two digits.

**Fix.** A point that begins a number belongs to it.

**Test.** The lines under "Quotations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
