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
