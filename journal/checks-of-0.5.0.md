# What was checked of 0.5.0

All of this ran once, on a release build of a172a89d unless it says otherwise. Later commits removed an option and a warning, and mended four faults.
[Costs](cost-of-0.5.0.md), [changed tests](changed-tests-of-0.5.0.md) and [leads](leads-of-0.5.0.md) have their own entries.

## The reviewers' scripts

| Part | Behave | The rest |
| --- | --- | --- |
| 1. Losses and leaks in one cluster | 24 of 25 | `hold_gives_veiled_vectors` |
| 2. Replays, restores and audit logs | 10 of 25 | 14 wait for [the new design](seals-without-guesses.md). One's set-up needs unlogged deletes to be confirmed; [its copy](bugs/stalled-audit-log-loses-seal.md) passes |
| 3. Wrong answers | 16 of 16 | |
| 4. Crashes and hangs | 9 of 9 | |
| Earlier bugs | 159 of 161 | `citations_missed` shows and `force_recovery_not_refused` gives no verdict, both as on 0.4.0 |

## A record of clients under faults

A tester, a model, wrote a recorder and checker for 146 of the 287 promises. Its ten scenarios made 4.8 million checks, under 172 faults.

| Flags | What they were |
| --- | --- |
| 10,647 | Searches with `since` that listed older filings, or folded a new one behind them. The legal ranking and `ti()` now do so after a change of roles or of a cited case. A copy of the checker that allows older matches of such queries flags none. That copy is looser, and had no second reader |
| 27 | **An open bug.** After a forced recovery, nine stages of answers had a `missing_since` 23 s after the confirmed put, which no client had sent again. Probably a shard handed the row over, and it took that commit's time. It was seen in one run, and not tried on 0.4.0 |
| 2 | A seal's cursor of 0.4.0 was refused after the upgrade |

It also counted 16 cases of known bugs: a late unstamped copy, and 15 of `superseded` omitting a put, in the scenario that starts on 0.4.0.

## Simulation

A test build passed 80 new plain seeds and 40 of rules. The race of two writers and a sweep passed its 9 seeds; a run of 1,000 was stopped unfinished, with no failure.

## Fixes that were undone

Testers tried each group of fixes and found about 25 faults in them. Three fixes were worse than their bugs: withholding a put in doubt, an option for relevant news, and a warning for groups that a seal removed.
The last mends had no tester: a sweep's lost commit, Python's deletes past a put in doubt, indented siblings, and repeated vectors.

## Not done

- The stored clusters of 0.4.0 have no veils, cold tombstones or split.
- Several tests were never seen to fail without their fixes. Among them are those of signed cursors, erasure under lag, tombstones and parked files, and S3's settings.
- The log's rotation on a full disk has no test in CI.
- Nobody ran 128 clients on two million filings, or the tests on two cores.
