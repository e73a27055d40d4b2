# A quiet doubt was listed without an id

**Found by** a tester, a model, on real processes.

**How it showed.** Vectors of a later revision came before their text. The filing was then listed by its key alone.

**Cause.** The list took ids only from doubts and texts.

**Fix.** It also takes them from vectors.

**Test.** `tests/bugs/fixed/quiet_doubt_has_no_id.py`.

**Cost.** None.
