# A restored rule went on doubting after it was made again

**Found by** a tester, a model, on real processes.

**How it showed.** Each edit into the docket got a veil and also a doubt, which hid the vectors of its correction. The command also said that the cluster was refilling when it was not.

**Cause.** A put was judged by the restored rule as well as by the cluster's own.

**Fix.** The cluster's own rule stands for any other with its filter. The warning names both of its causes.

**Test.** `tests/bugs/fixed/remade_rule_still_doubts.py`.

**Cost.** None.
