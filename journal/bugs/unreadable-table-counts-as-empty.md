# Import took an unreadable compressed table for an empty one

**Found by:** A model tester, on real processes.

**How it showed:** Beside a sound file, a `.csv.gz` with no gzip header was skipped in silence. A cut `.csv.xz` never ended.

**Cause:** The look for a byte-order mark dropped its error, and read the failed decoder again.

**Fix:** The first error ends the file.

**Test:** `a_table_whose_first_read_fails_is_refused`.

**Cost:** None.
