# An invented later history was found as another case

**Found by** a model that tested e40569fe, with `counsel/later_history_is_any_case`.

**How it showed.** `aff'd, 512 U.S. 100` passed if any case began on that page.

**Cause.** History inherited no name.

**Fix.** It is tested against the first citation's parties, in either order, and listed if they differ.

**Test.** The lines under "Citations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** A true history under other names is listed.
