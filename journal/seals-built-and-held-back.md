# The new seals and stamps were built, and held back

Commit e6f296d0 has [the design](seals-without-guesses.md) built: doubts, refills, order without timing, drafts, vector marks and imports by digest. It also fixes nearly all of the newest known issues.
Its child takes that out again, because over 35 tests failed at the last count, testers had found new leaks, and nobody had read its changed tests or timed it.

To go on, revert that child. Its journal, changelog and README describe the work. **First store a cluster of this version, and give each format that the work changes a new number:**
it reuses protocol 9, sequencer and Raft 9, backup 7 and seals file 6, which are now taken.

## What it still lacked

- Tests of backups, imports, lost recoveries and stored releases failed. Many assert the old behaviour, and need replacements as strict.
- An unstamped return to the held text gets a plain 200, and a stamped draft in flight then wins. So does a put that a veil hides. Both are regressions.
- The Python writer and import only log a lost correction, and ignore `unchecked`. Two takers can still get one stamp.
- A replayed draft's vector can be read under a hold. An erasure leaves a settled filing's id. A put that lost before its veil leaves no digest.
- `--forever` passes over filings that 0.4.0's `--through` deleted. Outside a refill, history with no watermark still counts as new.
- A view whose vectors are sealed overstates staleness.
- The shared write helpers of the tests resend with a stamp, so they would hide a needless refusal.
- Import's test for hidden text misses `rgb(0,0,0)`, `bgcolor` and `<template>`. Its new library, cssparser, is under MPL-2.0, and packages carry no notice of it.
- The runbooks still describe closing for replays.

The fixes of import, cursors, the audit of refused batches, full shards, shedding and `&` apply without the design, and could land first.
