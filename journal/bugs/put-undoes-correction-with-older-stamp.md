# A put undid a correction whose writer had begun earlier

**Found by** a tester, a model, in the fix that gave every writer one rule for stamps.

**How it showed.** A writer took its stamp, a piped import began, and the writer's correction was confirmed. The import's later line replaced it, and nobody was told. A put whose stamp was answered up to 4 s late did the same.

**Cause.** Puts were ordered only by when their writers began.

**Fix.** [A put names its start](../puts-that-name-their-start.md), and replaces nothing that has landed since.

**Test.** `tests/bugs/fixed/pipe_undoes_correction_with_older_stamp.py`, `test_no_call_undoes_a_correction_whose_writer_took_its_stamp_earlier` and the two tests after it, which all failed before the fix. The simulation has `a_put_with_a_first_stamp_replaces_only_what_had_landed_by_then`.

**Cost.** Of two writers that overlap on one revision, the one that lands second loses, and is told.
