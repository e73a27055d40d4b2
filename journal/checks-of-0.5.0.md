# What was checked of 0.5.0

[Costs](cost-of-0.5.0.md), [changed tests](changed-tests-of-0.5.0.md) and [leads](leads-of-0.5.0.md) have their own entries.

## After a31eb29a

Three testers, all models, found 24 bugs in a31eb29a. Three more tried the fixes and found 17, of which 12 were regressions. Those were mended, undone or listed in the README.
The mends had no tester, nor had the fixes of `settle`, of sweeps over veils and of a restore's vectors.

**Simulation**, on 88cd82cf from seed 800000: 2,800 of `check`, 1,200 of `rules`, 300 of `splits`, 300 of `stories`, 250 of `mishaps` and 150 of `erasure`. Four `stories` seeds failed.
800109, 800159 and 800295 hide a correction's vectors from before the seal, and 800215 disowns a finished seal. Their messages are those of two open bugs; they were not replayed.

**The record** on 88cd82cf had 120 faults and 3.2 million checks, of 153 of 316 promises. It raised **15,800 flags, which nobody has judged**; a31eb29a had raised 6.
Most are BM25 scores that are slightly off. The rest concern a rule's match that is withheld where the judge expects a delete. Both would follow from rules now deleting only past a watermark, but that is unproven.

**The reviewers' scripts** on 88cd82cf: 212 of 236 behave. They shared their ports with a run of `tests/bugs`, and eleven of the rest ended at once. `recovery_shows_sealed` gave no verdict and `counts_slow_with_deletes` showed, on a busy machine.
None was run again. The other eleven are as on 506b0334.

**Import and queries.** Their docs lack the last changes: `AND/OR` and `&` beside a legal subject are refused, and so are covered text and more damage to Parquet. A style rule with `>` can still join two words, which has no test.

**Unsteady under a load of over 150 on 32 cores.** One full run on 88cd82cf failed three checks. None was changed or traced to its end.

| Check | What it said |
| --- | --- |
| `a_veil_hides_at_once_when_one_replica_is_dead_and_the_other_a_minute_late` | A search got 503 for a commit that the late replica had not applied. It failed twice more under load. Perhaps the test stops that replica before it has the held commit |
| `a_read_that_passes_its_limit_while_it_is_encoded_is_refused` | It gave up waiting for such a read |
| The outside check of the release build | It made no check of `staleness.limit`. Its other 526,184 checks passed |

**Changed tests.** A second reader judged the edits of 1e37bde5..a31eb29a, and found `test_hits.py` and three console tests weaker. [Four of the edits after a31eb29a are weaker too](changed-tests-of-0.5.0.md), and are not mended.
Those edits include twelve cluster tests and the outside writer, which changed when rules began to need a watermark to delete, the stories' oracle, the store's model and six adapted scripts.

**Formats.** The protocol is 10, segments and backups are 8, and seals files are 7. A stored cluster of a31eb29a opens with its backup, seals file and receipts.

**Not done.** The tests on two cores, the demo from a package or a git URL, and tests for nine open bugs. A filing that stays veiled after a lift and `settle --public` was not looked at again.
Three `thin_links` tests failed when a node's start read one more file, and that was not traced.

## With the new seals and stamps

These ran once, on 506b0334 unless another commit is named. Later commits changed import, pin cites, the console, a remade rule's sweep and the end of `force-recovery`. They had no tester.

Of the reviewers' 236 scripts, 223 behave: 25 of 25, 22 of 25, 16 of 16 and 8 of 9 in the four parts, and 152 of 161 earlier ones.

| The rest | Why |
| --- | --- |
| Three of part 2 | Outdated. Their copies in `tests/bugs/fixed` pass, and a second reader found them as strict |
| `force_recovery_not_refused` | As on 0.4.0 |
| `citations_missed` | Its last query does not ask for the legal ranking, and the default is exact BM25. `words_outrank_a_citation` asks, and passes |
| `stale_when_sent`, `late_batch_undoes_correction` | They correct without a stamp. Their copies pass, and the second's fails on 2dc3b9e |
| `seals_import_seals_moved_filing` | The import now fails for a doubt. Its copy settles that, and passes |
| `recovery_skips_inherited_receipts`, `erase_wait_takes_older_erasure` | A gateway that missed the recovery does not join. No copies |
| `children_wait_for_each_other_after_recovery` | No verdict. Not traced |
| `full_disk_never_frees` | Puts were refused before the disk filled, with 351 of 500 MB free. Not traced |
| `late_tick_hides_outage` | Its `init` failed. Alone it behaves, and 60 of its starts succeeded. It takes up to 297 ports where it is given 100, which is the likely cause |

**The record** had 78 faults and 2.2 million checks, of 145 of the 287 promises. Of its flags, 48 are [a bug that has since been fixed](../tests/bugs/fixed/import_forgets_public_finding.py). The other 2,147 were the judge lagging
the docs on pages and warnings; four of six records were judged again without them. The judge allows a pause of 6 s where 2 s is promised.

**Simulation.** The race of two writers and a sweep passed 1,000 new seeds. On 0d2ca51f, 24 new seeds of each of six loads passed. Seed 5 of `splits` found a wrong score, and 240 seeds passed after its fix.
Six of 80 `stories` seeds failed before 0d2ca51f, and were not run again. [New seeds](#traced-later) were.

**Undone.** Two ways for stopped voters to return, one of which lost confirmed writes. The console's narrowing of what is new. The veil at a public finding.

**Changed tests.** Two second readers, models, found 18 weakenings up to 1e37bde5. Three were left: two tests of `beyond_the_copies.rs` gained a `forget` step, the stories' `may_be_doubted` excuses too much,
and `pin_cites.rs` lost an input. Later edits had no second reader: among them the benchmark's tests now run 20 s, and an expected failure in `last_copies.rs` tries 11 start times.

**Unsteady, and [traced later](#traced-later).** `check::an_erasure_raises_no_alarm…` failed once on a busy machine. A page of `test_collapse_keeps_each_groups_first_hit_on_every_page` missed its 2 s deadline in two full runs, and in none of eight runs alone.
That test now allows 60 s, with the same assertions. Its many rounds are the likely cause, but that was not measured, and the change had no second reader.

**Not done.** 5,000 seeds, the tests on two cores, `scripts/package`, and stored clusters of 0.5.0. Many new unit tests were never seen to fail, though most of their bugs' scripts were.

## Traced later

**Seeds.** On a31eb29a, 500 each of `check`, `rules`, `splits` and `mishaps` ran, 200 of `stories` and 100 of `erasure`. On d641003f, 150 more of each did.

| Failed | Cause |
| --- | --- |
| 4 of `stories` | [An open bug](bugs/late-seal-takes-corrections-vectors.md). Such seeds still fail, with a message of their own |
| 1 of `stories` | [Another](bugs/restart-disowns-finished-seal.md) |
| 1 of `stories` | The oracle took a vector below a correction's revision for the correction's own |
| 2 of `rules` | The load did not repeat a sweep that answered as unfinished |
| 2 of `splits` | Too many shards had moved to one zone. The operator now starts spares, only if no placement could do without |
| 1 of `splits`, 701013 on d641003f | **Open, and not fully traced.** A sole voter was restarted in its drain, and then handed over its vote. It asked only itself for a leader from then on, and so showed as down |

**Doubts in the stories.** A doubt now excuses an absence only if the writer was told of it. One that was told, or that the docs demand, must hide the put.

**The `forget` step.** A gateway that slept through a recovery can't know that the old log is gone, so it needs the operator's word. Both tests now also wake it first, and require it to refuse searches, receipts and writes until then.

**The erasure's check** failed for [a fault of the checker](bugs/check-takes-lost-batch-for-saved.md). Beside an erasure it still excuses wrong scores and absent hits, and on a shared cluster it still gives a write up after 1.5 s.

**Collapsed pages.** Beside 50 busy loops on two cores, a sorted page of one hit took:

| | Median | Longest |
| --- | --- | --- |
| 0.4.0 | 0.73 s | 2.8 s |
| 0.5.0 | 0.69 s | 1.9 s |
| 0.5.0, with `folded` | 0.89 s | 2.1 s |
| The same in a test build | 1.48 s | 2.3 s |

Without the loops, on a machine with a load of 85, the medians were 24 ms for 0.4.0 and 34 ms for 0.5.0. So the deadline was missed for want of CPU, and the test keeps its 60 s. `collapsed_pages.rs` bounds the rounds.

None of these changes to tests had a second reader.

## Before them, at a172a89d

### The reviewers' scripts

| Part | Behave | The rest |
| --- | --- | --- |
| 1. Losses and leaks in one cluster | 24 of 25 | `hold_gives_veiled_vectors` |
| 2. Replays, restores and audit logs | 10 of 25 | 14 wait for [the new design](seals-without-guesses.md). One's set-up needs unlogged deletes to be confirmed; [its copy](bugs/stalled-audit-log-loses-seal.md) passes |
| 3. Wrong answers | 16 of 16 | |
| 4. Crashes and hangs | 9 of 9 | |
| Earlier bugs | 159 of 161 | `citations_missed` shows and `force_recovery_not_refused` gives no verdict, both as on 0.4.0 |

### A record of clients under faults

A tester, a model, wrote a recorder and checker for 146 of the 287 promises. Its ten scenarios made 4.8 million checks, under 172 faults.

| Flags | What they were |
| --- | --- |
| 10,647 | Searches with `since` that listed older filings, or folded a new one behind them. The legal ranking and `ti()` now do so after a change of roles or of a cited case. A copy of the checker that allows older matches of such queries flags none. That copy is looser, and had no second reader |
| 27 | **An open bug.** After a forced recovery, nine stages of answers had a `missing_since` 23 s after the confirmed put, which no client had sent again. Probably a shard handed the row over, and it took that commit's time. It was seen in one run, and not tried on 0.4.0 |
| 2 | A seal's cursor of 0.4.0 was refused after the upgrade |

It also counted 16 cases of known bugs: a late unstamped copy, and 15 of `superseded` omitting a put, in the scenario that starts on 0.4.0.

### Simulation

A test build passed 80 new plain seeds and 40 of rules. The race of two writers and a sweep passed its 9 seeds; a run of 1,000 was stopped unfinished, with no failure.

### Fixes that were undone

Testers tried each group of fixes and found about 25 faults in them. Three fixes were worse than their bugs: withholding a put in doubt, an option for relevant news, and a warning for groups that a seal removed.
The last mends had no tester: a sweep's lost commit, Python's deletes past a put in doubt, indented siblings, and repeated vectors.

### Not done

- The stored clusters of 0.4.0 have no veils, cold tombstones or split.
- Several tests were never seen to fail without their fixes. Among them are those of signed cursors, erasure under lag, tombstones and parked files, and S3's settings.
- The log's rotation on a full disk has no test in CI.
- Nobody ran 128 clients on two million filings, or the tests on two cores.
