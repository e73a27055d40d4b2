# A quotation with `[may]` for `must` was found

**Found by** a model that reviewed the records of e40569fe.

**How it showed.** The docs stated it as a limit.

**Cause.** Brackets could stand for any words but a negation.

**Fix.** They pass only in uses that are known to be harmless, such as a name for a pronoun or another ending. Any other lists the quotation.

**Test.** The lines under "Quotations" in `benchmarks/planted.txt`, which `python/tests/test_briefs.py` runs.

**Cost.** With the rule for ellipses, about 3% of true quotations are listed. One noun may still stand for another.
