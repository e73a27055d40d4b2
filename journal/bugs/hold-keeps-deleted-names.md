# A hold keeps keyword puts refused after their cause is deleted (open)

**Found by** a tester, a model, on real processes.

**How it showed.** Names of fields filled [their share of memory](distinct-words-fill-memory.md). A hold was placed, and those filings were deleted, as the 429 says. Puts stayed refused.

**Cause.** The hold keeps the deleted rows, and a segment has the names of all its rows' fields in memory. So the memory is really taken.

**Fix.** None. The 429 now says to end such holds. Not counting the names would remove the bound. A merge could drop a held row's fields once it is deleted, but a cursor on the hold may carry earlier seals. Neither was built.

**Test.** `vocabulary::deletes_free_the_memory_of_names_under_a_hold` in the simulation is expected to fail. It passes without the hold.

**Cost.** No keyword put is taken meanwhile.
