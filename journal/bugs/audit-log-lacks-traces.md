# Seals from an audit log left a filing's next revision in view

**Found by** a tester, a model, on real processes.

**How it showed.** A docket was sealed with `--through` and then `--forever`. After a restore and `seals import --audit-log`, an edit that dropped the docket was shown, which the old cluster withheld.

**Cause.** The traces that the first seal leaves of a filing's docket were not logged.

**Fix.** They are listed with its delete.

**Test.** `tests/bugs/fixed/audit_log_lacks_traces.py`.

**Cost.** About 180 more bytes of log for each filing that such a seal deletes.
