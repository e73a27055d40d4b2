# A quotation in doubled single marks was not seen

**Found by** a model that tested e40569fe, with `field/doubled_marks_hide_quotation`.

**How it showed.** It was neither tested nor listed.

**Cause.** The parser knew no such marks, and dropped a closing mark with no partner.

**Fix.** Two single marks are one double, and the detector lists the words beside any mark that is left over.

**Test.** The lines under "Quotations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** None was measured.
