# Import made a parallel reporter's page look like the opinion's own

**Found by:** A model tester, on real processes.

**How it showed:** `**1204` was stored as `*1204`, so passages got that page.

**Cause:** Every page mark was written with one star.

**Fix:** A mark keeps its stars, and has two if its `citation-index` is above 1.

**Test:** `a_parallel_reporters_page_keeps_two_stars`.

**Cost:** Such filings must be imported again.
