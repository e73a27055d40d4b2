# A restore doubted a text that was found public and then sent again

**Found by** a tester, a model, on real processes.

**How it showed.** The backup had the text and the finding, but the restored cluster withheld it.

**Cause.** The restored rule's sweep named its doubt by the row's stamp, which the copy had raised.

**Fix.** That sweep passes over a text that has the rule's [clearance](import-forgets-a-public-finding.md).

**Test.** `tests/bugs/fixed/restore_doubts_settled_text_again.py`.

**Cost.** Each page of any sweep looks up its filings.
