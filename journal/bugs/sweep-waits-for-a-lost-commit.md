# A sweep waited for a commit that a recovery had lost

**Found by** CI. No release had this.

**How it showed.** A rule was made while a lost batch stopped the keyword index. After the batch was given up, `tidemark open` got 400, and the rule was not swept.

**Cause.** A gateway [keeps one commit for each sweep](sweep-never-ends-under-lag.md) to wait for. The recovery had lost that commit, so every listing was refused.

**Fix.** A sweep, and its look for values in doubt, wait for the commit at which the index resumed.

**Test.** `tests/bugs/fixed/opened_before_rule_is_swept.py`, which failed in CI without the fix.

**Cost.** None.
