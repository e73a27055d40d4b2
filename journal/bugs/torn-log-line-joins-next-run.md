# A gateway's first event was joined to a torn line

**Found by** a tester, a model, on e40569fe.

**How it showed.** After a power cut, `write this log` stood on the end of a torn line. `seals import --audit-log` then took the live log for an early copy, and with `--log-json` imported nothing.

**Cause.** A node assumed that its log ended in a line break.

**Fix.** It looks at the last byte, also where the log is its standard error. The import passes over a torn read in JSON, which names no seal.

**Test.** `log_file::tests::a_torn_last_line_is_ended_before_the_next_begins`.
