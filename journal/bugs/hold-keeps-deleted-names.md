# A hold keeps keyword puts refused after their cause is deleted (open)

**Found by** a tester, a model, on real processes.

**How it showed.** Names of fields filled [their share of memory](distinct-words-fill-memory.md). A hold was placed, and those filings were deleted, as the 429 says. Puts stayed refused.

**Cause.** Not traced. Probably the hold keeps the segments, and their names still count.

**Fix.** None yet.

**Test.** `vocabulary::deletes_free_the_memory_of_names_under_a_hold` in the simulation is expected to fail. It passes without the hold.

**Cost.** No keyword put is taken meanwhile.
