# Tests that 0.5.0 changed

A second reader, a model, who wrote none of the changes, read every test, harness, model, mock and checker of 0.4.0 (a666f93b) that has lost or changed a line.
The verdicts come from reading alone. [Earlier changes](changed-tests.md) have their own page.

## Weaker

| Test | Change | What was done |
| --- | --- | --- |
| `case_names::an_ampersand_before_a_companys_name_is_not_lost` | Its query began `Libel &`, and now begins `libel &`. With the capital, [the bug that it guarded](citation-grammar.md) is back: the `&` is dropped, and any one word matches. That is the price of [reading `Baltimore & Ohio R. Co.` as a name](bugs/names-fall-apart-at-signs.md) | The old query and assertions stand beside it, expected to fail |

## Rightly replaced, because they asserted a bug

| Test | It required | It requires |
| --- | --- | --- |
| `outages::a_store_with_no_conditional_writes_still_gets_its_seals` | [Plain writes](bugs/plain-writes-to-s3.md), which can undo a seal | A refusal, no write of seals, and a backup that can still be read |
| `imports::an_import_resumes_at_the_first_filing_that_has_changed_since_it_stopped` | That a resumed run overwrites a later put | The same place to resume. Its last assertion follows a whole new import, and so proves little. `a_resumed_import_undoes_no_correction_and_a_new_one_replaces_all` checks the resumed run and its warning |
| `tables::the_folders_above_a_file_change_nothing` | That `dt=2024/f.csv` loses its folder's column | That `dt=2024/exports/f.csv` gets none. A new test requires the column directly below such a folder |
| `doubts::a_boolean_is_in_doubt_for_a_spreadsheets_spelling` | No doubt over letter case | Two more doubts, and the same matches |
| A row of `orders::a_forced_recovery_takes_no_rule_or_lift_out_of_a_backup` | That another order's end removes a rule | That the rule stays, and is named |
| `forced_recovery::watermarks_do_not_hide_lost_batches…` | That watermarks bound and end the loss, [which understated staleness](bugs/staleness-after-a-recovery.md) | A source time of 0 until an admin accepts the loss, and then the same result. The lower bound on the source time is gone, which costs availability |
| The store's `Model::is_new`, and `Filing::held` in the simulation's `since.rs` | That [an unchanged put is new](bugs/repeated-import-is-new.md) | That it is not. Both still say exactly what is new |
| `surely_new` in the outside check | The same | Only that a higher version is new. `possibly_new` still allows an unchanged put, so this judge accepts both answers, and would not see the bug return |

## As strict, or stricter

| Test | Change |
| --- | --- |
| `MemoryDisk` | The health probe uses up none of `fail_after`'s steps, but fails once they are spent. So a fault falls on real work. No seed or count changed, but a seed may now fail a later write, and an idle disk fails only once it is written to |
| The consensus model | It keeps a farewell for each node, and has one more configuration and one more flaw. No property or bound was relaxed |
| The map planner's harness | Shards report the slots that they have served |
| `phases::parents_stay_while_a_childs_second_copy_cannot_follow_the_log` | The successor is a parent's shard, so no case has a spare that arrives later. It adds that a successor which is behind does not count |
| `phases::parents_retire_when_a_child_loses_one_of_two_shards_and_the_leader_changes` | It must now pass. Its shards report their checkpoints again, where `settle` had set them back |
| Three tests in `strays.rs` | They must now pass. That of the status asserts the exact list |
| `cold::damage_to_a_cold_file_is_found_by_scrubbing…` | The bit flips after opening. A new test requires that earlier damage stops the opening |
| `star_pages::only_the_texts_own_marks_count` | It moved to `first_pages.rs` with the rules of 0.4.0, and keeps every case. `pin_cites.rs` has their like for the new rules |
| `case_names::without_an_operator_a_name_stays_words` | `Baltimore & Ohio…` is back under the stronger assertion |
| The store's `resplit.rs` | Its 40 seeds keep the old directive, and 40 more take the new |
| The sequencer's snapshots of formats 6 and 7 | They cut off one more field, and read format 8 too |
| `understood` in the text crate's `fields.rs` | It reads the rest of the query as an operand. No expected value changed |
| `inflection`'s two tests, `verdicts` in `doubts.rs`, `a_hold_of_0_3_0_keeps…`, `test_collapse_keeps_each_groups_first_hit_on_every_page`, `test_a_citations_page_leads_to_what_is_new` | More cases or assertions |
| `set_clock_back`, `Story::force_recovery`, `relabel_codebooks`, `Place::s3`, the proxy of `test_late_puts.py`, two tests in `test_console_places.py` | Code was shared or extended, with the same steps and limits |
| The fields' `filters`, `words` and `segment`; the keyword index's `tiles`; the store's `formats`, `exhaustive`, `history`, `queries`, `retention`, `scenarios`, `tombstones` and `veils`; the log's `writes`; the backup's `archive`; the benchmark's `verify` | Only arguments, fields or visibility |

## Scripts that became tests

| Script in `tests/bugs` | Beside the tester's own |
| --- | --- |
| `fixed/stalled_audit_log_loses_seal.py` | As strict. The deletes that fill the pipe may be refused, but only for the audit log, and never under `--control`. A confirmed seal that is lost still fails it |
| `fixed/restore_beats_early_stamp.py`, `lib/sealing_lib.py`, `lib/tools_lib.py`, and the first 15 new scripts in `open` | Only layout and imports differ |
| `open/imported_rule_passes_doubts.py` | It no longer files the doubtful put on the old cluster, whose rule refuses it. Its verdict is the same |

## Tests of two fixes that were undone

Both fixes told something of sealed filings. None of these assertions was in 0.4.0.

| Test | Verdict |
| --- | --- |
| `test_a_seal_between_pages_takes_no_other_filing_of_its_docket` | Rightly expected to fail. It asks for [the missing filing](bugs/collapse-joins-other-cases.md), where it had asked only for a warning. `test_hits.py` requires that no warning comes, but still asserts the gap, so a fix must change it |
| `test_unrelated_filings_are_not_new` | Rightly expected to fail, with [the same list](bugs/what-is-new-lists-everything.md) as before. Its part on repeated imports is a test of its own, which must pass |
| `test_plain_words_list_only_what_is_relevant_if_asked_to` | Removed with the option that it tested |

The first two accept any failed assertion, so a fault in their set-up would pass for the bug.

## Later changes

Two more readers, both models who wrote none of it, read 1e37bde5..a31eb29a and a31eb29a..c76d4f34. They ran nothing.

### Weaker

| Test | Change |
| --- | --- |
| `test_collapse_keeps_each_groups_first_hit_on_every_page` | Its searches get 60 s, so too many rounds no longer fail it. The simulation's `collapsed_pages.rs` has since been added to bound them |
| `test_unrelated_filings_are_not_new`, `test_a_passage_before_the_first_page_mark_has_its_page` | Expected to fail, since their fixes were undone. Any failed assertion passes for the bug. The first has the unrelated filing that `test_what_is_new_for_a_name_has_…` lost |
| `an_erasure_takes_veiled_vectors_that_are_handed_over_while_it_deletes` | One timing in place of 11, and a delete to lengthen the phase. The timing that failed hands over before the erasure, which the promise allows if the filing is named. That has its own test, but the boundary is no longer swept. All 11 could require "gone or named" |
| `remade_rule_still_doubts.py` | Its filings come after the restore, so the tester's own case, with restored rows, is not tested. Their drafts are now unknown |
| The race in `old_looks.rs` | A withheld correction no longer counts as having won, and all doubts are found public before its assertion. So it would miss a needless doubt |
| The stories' `may_follow_blind_sweep` | The oracle had required [a leak](bugs/seal-passes-over-veiled-filing.md), and rightly allows a doubt now. But it does not check that the veil came first |
| A tester's record checker, on reads with `at` | It excuses veiled vectors once any correction was sent. The docs allow them only until the correction has its own, so this check would miss [that leak](bugs/hold-gives-veiled-vectors.md) |

### Rightly replaced

| Test | Change |
| --- | --- |
| The cluster's `replays`, `refills`, `seal_rules`, `lagging` and `seals`; the seals' stories; the outside check's writers | They required [a delete without a watermark](bugs/unannounced-history-is-deleted.md). Their batches now have one, and every assertion stays. `unannounced_match_needs_no_admin.py` tests the other path |
| The rest of the stories' oracle | A filing that met a rule must be withheld, where it had to be deleted. A doubt is excused only if its writer was told or had no answer, and is required where it is sure |
| `beyond_the_copies.rs`, and the copies of `recovery_skips_inherited_receipts`, `erase_wait_takes_older_erasure` and `children_wait_for_each_other_after_recovery` | They add the runbook's `admin forget`, which is a real cost, and keep their verdicts. The first also requires refusals until then |
| The copies of `late_batch_undoes_correction` and `seals_import_seals_moved_filing` | They stamp or settle only after a refusal or failure, and require the same text |
| `an_ampersand_that_may_part_a_subject…`, two rows of `pin_cites.rs`, the store's `is_plainly_under` | They asserted a bug, and are as exact |
| The simulation's operators of rules and splits | One goes on with a sweep that a fault stopped. The other adds shards after 120 s, only if too few are outside one zone. That changes the workload, but both must still finish |
| The driver of `tidemark check` | After an erasure, commits go unjudged until a lost batch's retry is saved, which can exceed the old 6 s. A slow cluster gets fewer late drafts |
| The record checker's four other allowances | `needs_stamp`, repeats under `since`, `unknown_since` and 410 for a cursor of 0.4.0 each follow the docs |

### As strict, or stricter

| Test | Change |
| --- | --- |
| The oracle of `tidemark check` | An erasure excuses less, and two more planted faults show it |
| `bench.rs` | One run of 20 s must judge an answer, where three were tried. In 0.4.0 it had 3 s |
| `correction_refused_at_new_leader`, `imported_veil_shows_draft`, `uncorrected_veil_not_widened`, `late_lift_loses_filing`, `stale_when_sent` | A refusal no longer passes unchecked |
| The store's model of settlements | It allows, but does not require, the notes of texts that lost. The rest is exact |
| `an_ampersand_beside_a_name_is_read_as_it_is_meant` | Still expected to fail. Two inputs are now refused, and others replace them |
| Other expected failures that now pass, and other scripts of testers | The same inputs and verdicts, or more |
| The console's tests, `plurals_and_passages.rs`, the store's `doubts.rs` | New wording, the value of 0.4.0, and one more assertion |
