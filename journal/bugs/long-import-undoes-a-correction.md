# A long import undid a correction that was made while it ran

**Found by:** A model tester, by reading the code.

**How it showed:** A filing that was corrected before the import reached it got its draft back.

**Cause:** Each batch was stamped with the commit of the one before.

**Fix:** A load keeps its first stamp. [Repeats and resumed runs](import-stamp-rises.md) needed more.

**Test:** `a_load_replaces_no_correction_that_was_made_after_it_began`.

**Cost:** About 40 bytes of memory for each filing, by estimate.
