# Parallel citations of two decisions both passed

**Found by** a model that tested e40569fe, with `counsel/parallel_citations_of_two_cases`.

**How it showed.** The two *Brown* decisions passed as one.

**Cause.** Each was resolved alone.

**Fix.** A parallel citation that shares no filing with those before it is listed.

**Test.** The lines under "Citations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** A case that is stored once for each reporter is listed too.
