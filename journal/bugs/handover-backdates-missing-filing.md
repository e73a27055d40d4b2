# After a handover, a filing is missing since its first, deleted revision

This bug is open.

**Found by** a tester (a model), in three records of clients' requests.

**How it shows.** A forced recovery loses revision 2 of a text, and a replica hands it over. Revision 1 is then deleted. `missing_since` is when revision 1 came, so staleness is overstated until the vectors of revision 2 come.

**Cause.** A [handed-over put](handover-restarts-missing-since.md) carries one time, that of the filing's first unsealed revision, and the stores date the new revision by it.

**Why it stays.** Sending the later time would understate staleness wherever the peer lacks revision 1 too. A sound fix sends each revision's time, which takes a new directive. None was built.

**Test.** `tests/bugs/open/handover_backdates_missing_filing.py` is expected to fail.
