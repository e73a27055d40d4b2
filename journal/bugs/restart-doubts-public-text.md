# After a forced recovery, a shard's restart withheld public texts

**Found by** a tester, a model, on real processes.

**How it showed.** A filing had left a docket before its seal, by returning to an earlier text. It was delivered again after a recovery, and the next restart doubted it.

**Cause.** The first [test of returning veils](draft-passes-handed-over-veil.md) went by a row's birth, which a copy renews, and ran at every start for ever.

**Fix.** It passes over a copy of a text that was shown before the recovery, heeds every public finding, and runs only while the cluster is closed or refilling.

**Test.** `tests/bugs/fixed/restart_doubts_public_text.py`.

**Cost.** None.
