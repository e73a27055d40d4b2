# A handover made a filing missing only since then

**Found by** a tester (a model).

**How it showed.** A filing had reached one index, and a forced recovery lost that commit. A replica gave it back, and a search passed whose limit was below the filing's true age.

**Cause.** A document arrives at its commit's time, and the handover is a new commit.

**Fix.** The replica sends each document's first arrival with its put, in a directive, and the stores date it by that. If a writer has delivered the filing again before the handover, it counts from that delivery.

**Test.** `forced_recovery::missing` in the simulation, and `tests/bugs/fixed/handover_restarts_missing_since.py`.

**Cost.** About 22 bytes for each put that is handed over, which every partition reads.
