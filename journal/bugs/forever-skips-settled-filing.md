# A rule missed a filing that was settled as sealed under an ended seal

**Found by** a tester, a model, on real processes.

**How it showed.** A rule was then made for the same docket. The filing's next revision named another, and was shown.

**Cause.** The settlement left no traces of the docket, as the seal's sweep would have.

**Fix.** It leaves them, and they count under a veil as under a delete.

**Test.** `tests/bugs/fixed/forever_skips_settled_filing.py`.

**Cost.** None.
