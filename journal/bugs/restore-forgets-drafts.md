# A restore forgot a row's drafts

**Found by** a tester, a model, on real processes.

**How it showed.** A filing was redacted under its revision, backed up, restored and veiled. Its unredacted draft was sent anew, and shown.

**Cause.** A backup has no drafts, and a shard took every first row to have none. The same held for a row that a replica handed over after a recovery.

**Fix.** Such a row's drafts are unknown, unless it has stamp 0 and so replaced nothing. A shard tells them by the directives that restores and handovers send already.

**Test.** `tests/bugs/fixed/restore_forgets_drafts.py`.

**Cost.** Once a restored filing is veiled, a correction under the same revision waits for an admin. That also goes for a writer's put that shares a commit with the restore.
