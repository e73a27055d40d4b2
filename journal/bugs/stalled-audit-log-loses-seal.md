# A seal was confirmed while its audit event was only in memory

**Found by** a tester, a model, who tried a stated limit.

**How it showed.** A gateway's log went to a stalled pipe. A seal was confirmed, the cluster was lost, and the runbook's import succeeded without that seal.

**Cause.** After 250 ms the gateway stopped waiting for its log, and the import could not tell that events were missing. `TIDEMARK_LOG=warn` turned the audit log off, too.

**Fix.** A gateway whose log takes over 10 s refuses the change. Events are numbered, and the import fails at a gap. Only `audit=off` turns the log off.
A gateway reserves room in its log file, so deletes go on for a while on a full disk.

Making the seal first and withholding only the confirmation was rejected. A sweep's retry does not list again what it has deleted, so those events would never be written.

**Tests.** `a_gateway_whose_log_is_stalled_refuses_deletes_and_nothing_else` and `a_quieter_level_leaves_the_audit_log_on` failed without the fix.
The tester's script filled the pipe with deletes and required each to be confirmed, which is this very bug. Its copy in `tests/bugs/fixed` stops filling at the first refusal.

**Cost.** Availability: with no gateway whose log works, nothing can be sealed. The reserve takes up to 16 MiB of disk.

**What remains.** The import can't tell that a gateway's last files, or all of them, were left out.
