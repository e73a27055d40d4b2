# An import of audit logs did not miss a gateway's first or last file

**Found by** a tester, a model, on real processes.

**How it showed.** A gateway's log was moved away between two seals. An import of the first file alone exited with 0, and the restored cluster showed the second filing.

**Cause.** Events are numbered, which shows only a gap between two that are present.

**Fix.** A gateway that leaves a file, because it is full or was moved, ends it with an event that the next file repeats. An import fails if it has only the first of such a pair. On a closed cluster it also fails if a
gateway's run lacks its first events, and those that it has begin after the time from which the cluster may have lost writes.

[A gateway that is left out wholly](audit-import-misses-a-gateway.md) is another bug.

**Test.** `an_import_that_lacks_a_gateways_last_file_fails`, `a_runs_first_events_are_missed_only_if_the_cluster_may_have_lost_their_seals`, and `tests/bugs/fixed/audit_import_misses_last_file.py`.

**Cost.** Two lines and two syncs for each 64 MiB of log.
