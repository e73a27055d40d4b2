# An import's stamp rose with repeats and with each resumed run

**Found by:** A model tester, on real processes.

**How it showed:** A correction that was made while an import ran was undone if the input repeated its id, or if the import was killed and resumed.

**Cause:** Each repeat of an id added a commit to the stamp. Each run took a new one, and only after it had checked its input.

**Fix:** The stamp is the first commit after the import began, and is kept beside the bookmark. A put that a later row replaces is not sent.

**Test:** The first three of `imports::stamps`.

**Cost:** 40 bytes of memory a filing while the input is checked. A resumed run no longer puts back [what was replaced since it stopped](old-bookmark-skips-filings.md), since that may be a correction. It warns, and one more run replaces it.
