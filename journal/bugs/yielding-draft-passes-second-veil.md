# A draft with `only_if_newer` passed its revision's second veil

**Found by** a tester, a model, on real processes.

**How it showed.** A revision was veiled and corrected. A draft lost to the correction, and later passed another veil.

**Cause.** A put with stamp 0 left no note if its revision had any veil, since it might be the correction.

**Fix.** That now goes only for one that loses to a veiled row.

**Test.** `tests/bugs/fixed/yielding_draft_passes_second_veil.py`.

**Cost.** None.
