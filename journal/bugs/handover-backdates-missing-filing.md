# After a handover, a filing was missing since its first, deleted revision

**Found by** a tester (a model), in three records of clients' requests.

**How it showed.** A forced recovery loses revision 2 of a text, and a replica hands it over. Revision 1 is then deleted. `missing_since` was when revision 1 came, so staleness was overstated until the vectors of revision 2 came.

**Cause.** A [handed-over put](handover-restarts-missing-since.md) carried one time, that of the filing's first unsealed revision, and the stores dated the new revision by it.

**Fix.** Sending the later time would understate staleness wherever the peer lacks revision 1 too. So a new directive has each revision's time, and a store takes those of the revisions that it has missed.

**Test.** `tests/bugs/fixed/handover_backdates_missing_filing.py`, and `missing_since.rs` among the store's tests.
