# An import of audit logs applied a batch that the log had refused

**Found by** a tester, a model, on real processes.

**How it showed.** A delete and a draft in a sealed docket came after their `land_within`, and got 503. A public revision was then confirmed. `seals import --audit-log` deleted both filings, one for ever.

**Cause.** The audit log gave only the error's code as the outcome, and `unavailable` may mean that a change was saved.

**Fix.** A refused request for a rule had the same fault. Every such request, and every batch, that the log or the gateway's queue refuses for good has the outcome `not saved`.

**Test.** `an_import_repeats_no_delete_that_the_log_refused`, and `tests/bugs/fixed/audit_import_lands_refused_copy.py`.

**Cost.** Such an outcome repeats its whole list.
