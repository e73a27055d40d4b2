# After a call to withhold, a put closed the cluster

**Found by** a tester, a model, on real processes.

**How it showed.** A writer that was behind put a new filing in a docket that had been sealed with `--through`. Every search then got 503.

**Cause.** The call [counted as an import](withhold-weakens-rules.md), so the put passed for a replay.

**Fix.** The same.

**Test.** The same.

**Cost.** None.
