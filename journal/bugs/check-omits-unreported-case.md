# An invented case with a docket number was left out

**Found by** a model that tested e40569fe, with `counsel/unreported_case_is_not_listed`.

**How it showed.** Eleven common forms were in neither `citations` nor `unchecked`.

**Cause.** A name was kept only if `No`, a digit or `_` followed it.

**Fix.** Every name that is not the title of a found case is listed.

**Test.** The lines under "Citations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** A case that the draft names and never cites is listed.
