# The scripts of earlier bugs, at level 8

A tester, a model, ran the reviewers' scripts of bugs from 0.5.0 and before, to find regressions. **It found none.**
The program was a release build of 094d4a5e, with the legal ranking and the Python client of 69ffd54a. Six ran at a time, at a load of 150 to 930 on 32 cores.

| Scripts | Of 236 | Result |
| --- | --- | --- |
| Run as they are, once each | 196 | All behave |
| Outdated by the fence or the check of S3, and run as adapted copies | 7 | All behave |
| Not run, since `tests/bugs/fixed` has a twin | 26 | |
| Not run for another reason | 7 | |

As none showed its bug, none was run with 0.6.0. Two were run with 0.5.0 to check the set-up, and both showed their bugs.
`made_up_cursor_reads_sealed_filing` now proves little: its cursors get 410 for their old form. `a_sorted_cursor_hides_its_value_and_cannot_be_altered` tests the new form.

## A second run

164 of them, the worst kinds first, were run again on a debug build of 1b5b782e. 162 behave, and so do the six copies below. Two gave no verdict.

| Script | Why |
| --- | --- |
| `dead_disk_shard_stays_ready` | It was given 150 s, and had taken 162 in the first run |
| `late_tick_hides_outage` | Its first port was in use, twice. A third try was ended after 70 s, and it had taken 68 in the first run |

## Six new copies

[The seven adapted scripts](outside-check-of-0.6.0.md) were never kept, so they were adapted again. Six are now in `tests/bugs/fixed`, and take 6 to 75 s each.
They pass on that build, with `--control` too, and on a debug build of f1e64cc4.

| Script | What changed |
| --- | --- |
| `old_majority_loses_seal` | A spare shard answers for the fence. The control's search must now be answered |
| `recovery_shows_sealed` | The same spare, which the recovery leaves out and which is then forgotten |
| `lost_batch_wedges_index`, `retiring_parent_never_lends_after_recovery` | The recovery names the absent shards, which are adopted later. The second waits 100 s in place of 50, and no longer passes if only another recovery and a restart mend the cluster |
| `s3_fallback_unseals`, `s3_refusal_ends_follower` | Their mock honours conditions. In the second, the follower must also write again |

The programs that had these bugs were not at hand, so no copy was seen to fail on one. `recovery_shows_sealed` fails if the script opens the cluster, and `s3_fallback_unseals` if the late write loses its condition. No second reader has seen them.

The seventh, `damaged_parked_file_counts_as_a_copy`, behaves with a spare shard. It needs root and a loop mount, so it was not kept. The simulation has `damage_to_a_parked_file_is_mended_and_not_passed_on`.

## Not run

| Why | Scripts |
| --- | --- |
| They need 2dc3b9e or 34e5082, which were not built | `old_receipt_shows_veiled_filing`, `child_misses_the_resplit`, `erase_leaves_old_centroid`, `upgrade_changes_held_snippets` |
| They download a model or a package, and this run kept to its own servers | `reranker_buries_exact_name`, `understood_ranks_otherwise_with_models`, `python_httpx_unbounded` |
| They have a twin of that name, less any `limit_` | `lookalike_values_escape_seal`, `s3_ignoring_conditions_unseals`, `overtaken_put_deletes_correction`, `paused_put_deletes_later_revision`, `hold_gives_veiled_vectors`, `withhold_weakens_rules`, `erased_value_stays_in_raft_log`, `erasure_never_ends_under_lag`, `veil_hides_correction_with_a_time`, `announced_replay_lifts_veil`, `limit_resent_draft_lifts_veil`, `limit_equal_stamp_loses_silently`, `limit_erasure_takes_corrected_vectors`, `limit_read_at_withholds_public_vectors`, `old_backup_hides_correction`, `uncorrected_veil_not_widened`, `limit_replay_shows_sealed_revision`, `limit_restored_rule_lets_edit_through`, `limit_hold_outlives_imported_seal`, `limit_imported_veil_shows_draft`, `limit_import_hides_correction`, `limit_late_lift_loses_filing`, `limit_restore_beats_early_stamp`, `late_copy_seals_forever`, `replay_seals_forever`, `follower_drops_rule` |
