# An import of audit logs did not miss a whole gateway

**Found by** a model, by reading the code, and then on real processes.

**How it showed.** With one gateway's log left out, or copied early, the import exited with 0, and that gateway's sealed filings were shown.

**Cause.** No log said anything of another.

**Fix.** Twice a second gateways swap the numbers of their last events, through the keyword index's leader, and each logs what is news. An import fails if it lacks an event that any log has heard of.

**What stays.** A live file that was copied early has the same bytes as that of a gateway which was killed then. If no other gateway's log goes on, refusing it would refuse the logs of every lost cluster, which is what the command is for.

**Test.** `a_log_that_another_gateway_has_heard_of_is_missed`, and `tests/bugs/fixed/audit_import_misses_a_gateway.py`.

**Cost.** Two small calls a second from each gateway, and as many lines of log while others make audited changes.
