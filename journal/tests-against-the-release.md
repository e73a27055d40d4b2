# Do the tests of the known faults fail on 2dc3b9e?

A test that was written after its fix may pass without it. Many of these use calls that 2dc3b9e lacks, so they had not been run
on it. Each fault was reproduced on 2dc3b9e when it was found, except those found by reading. This page is about the tests, and says
how far each has been shown to fail.

| Word | How it was shown |
| --- | --- |
| Program | The test itself, with 2dc3b9e's program in place of this one, failed at the fault |
| Source | The test itself, built in 2dc3b9e's source, failed at the fault. Only test helpers and the simulated network were copied with it |
| Input | The test needs the new library. A small input of its kind was given to both programs: wrong on 2dc3b9e, right here |
| Switched off | Seeds of the simulation failed with the fix taken out. The named test was not run that way |
| Lacking | The test fails on 2dc3b9e's program only because an option or call is not there. That says nothing of the test's strength |
| **Unshown** | None of these |

## Lost data

| Fault | Test | Shown |
| --- | --- | --- |
| `ready` without the batches, on new disks | `slow_disks_that_are_replaced_in_turn_lose_no_batch` | Source |
| The same, on an old disk | That test's second case, and `a_node_that_missed_batches_while_cut_off_is_not_ready_until_it_has_them` | Source, for the latter. The former stops at its first case |
| A cloned voter | `a_clone_that_starts_with_its_original_is_refused` and the rest of `clones.rs` | [Switched off](log-node-faults.md#does-the-simulation-find-them) |
| Shards at new addresses | `shards_that_start_at_new_addresses_keep_their_partitions` | Source |
| Swapped disks | `swapped_disks_are_used_where_they_are_and_can_be_swapped_back` | Source |

## Outages

| Fault | Test | Shown |
| --- | --- | --- |
| A leader that cannot be called | `a_leader_that_can_call_but_not_be_called_hands_over_for_good` | Source |
| A backlog of packed texts | `a_shard_indexes_a_backlog_of_them_a_few_at_a_time` | Source |
| Snippets of zeros | `phrases_of_zeros_in_a_filing_of_zeros_take_bounded_memory` | Source: 123 MB against 30 |
| Readers of control characters | `control_characters_count_toward_a_reads_limit_as_json_writes_them` | Program |
| Every change records all holds | `a_record_names_only_the_held_commits_that_change` | Input, [measured on both](hold-records.md) |
| Thin links | `a_large_batch_reaches_a_shard`, `a_large_batch_leaves_a_gateway`, `a_restarted_shard_gets_the_deletes_that_it_missed` | Source |
| A voter's disk hangs | `a_voter_whose_disk_hangs_or_fails_is_not_ready` | Source |

## Staleness

| Fault | Test | Shown |
| --- | --- | --- |
| A watermark hides missing filings | `neither_a_watermark_nor_time_hides_missing_filings_and_a_doomed_search_does_not_gather` | Source: 32 ms for 60 s |
| A gap lapses after ten minutes | That test's second step, and `no_time_ends_a_missing_document` | **Unshown**: the test stops at its first step |
| An older watermark | `a_writer_that_inherits_older_work_moves_its_watermark_back` | Source: 130 ms for 600 s |
| A restored backup | `a_backups_age_counts_until_its_writers_are_back_or_an_admin_accepts_it` | Program |
| A jump of the clocks hides filings | `clocks_that_jump_ahead_and_return_hide_nothing_and_leave_no_trace` | Source |
| The jump leaves staleness high | That test's second half | **Unshown**: the test stops in its first half |
| A paused gateway | `a_gateway_that_was_paused_does_not_add_the_pause_to_a_cursors_age` | Source: 10.5 s for 0.5 |
| `same_revision` | `same_revision_reports_the_edits_that_an_index_lacks` | Source |

## Seals and citations

| Fault | Test | Shown |
| --- | --- | --- |
| A filing that arrives after its docket's seal | `a_rule_seals_what_the_keyword_index_receives_later_until_it_is_lifted`, `no_write_in_flight_slips_between_a_rule_and_its_sweep` | Program |
| A hold shows the old docket | `a_filing_that_left_a_docket_is_sealed_through_its_last_revision_there` | Program |
| `filed>=1/1/2010` | `a_bound_in_a_local_spelling_is_refused` | Input |
| Two bounds on a list | `the_bounds_on_a_list_field_are_one_range` | Input |
| `2019` and `"2019"` | `a_number_matches_whether_or_not_it_is_in_quotes` | Input |
| Times on a range's last day | `a_bound_covers_its_whole_day_month_or_year` | Input |
| `1.10`, and a trailing space | `a_docket_is_kept_as_it_was_meant`, `a_docket_matches_by_its_spelling_whatever_space_surrounds_it` | Input |
| `--through` below the revision | `a_seal_below_the_revision_that_is_held_says_that_it_is_still_shown` | Program |
| A stopped follower | `a_seal_after_the_follower_stopped_is_fetched_or_the_restore_is_refused` | Program |
| Seals lost to a new cluster | `seals_and_rules_move_to_a_cluster_of_another_shape` | Lacking |
| Redaction by import | `a_redaction_leaves_nothing_of_the_old_text_under_a_hold` | Lacking |
| Another program fills the log's disks | `deletes_are_saved_while_another_program_takes_every_free_byte` | [Switched off, and input](log-node-faults.md#another-program-fills-the-disk) |
| Other seals change a citation | `a_receipt_outlives_its_view_seals_of_one_percent_and_a_restore_into_other_partitions` | Lacking |
| The console's false "has been sealed" | `test_a_citation_reopens_the_same_hits_less_the_sealed` | Lacking |
| The console keeps a sealed filing | `test_a_sealed_filing_leaves_the_list_and_is_never_cited` | Program |
| `--at` on a restored cluster | `the_commits_of_the_old_cluster_are_refused_after_each_restore` | Program |

## Copies and keys

| Fault | Test | Shown |
| --- | --- | --- |
| Zones a, b, c, a, b, c | `shards_that_arrive_zone_by_zone_in_turn_need_no_move` | **Unshown**: it tests the planner. Started together in the simulation, 2dc3b9e's shards were spread |
| Every machine replaced | `starting_all_the_new_machines_before_the_first_drain_does_too` | Source |
| Votes do not return to a zone | `votes_return_to_a_zone_that_was_away_so_that_another_may_be_lost` | Source, without its look at the status |
| `key revoke` beside `key api` | `commands_that_run_together_lose_no_change` | Input: a change was lost in 10 of 10 tries, and here in none |
| `key revoke` as root | `a_change_keeps_the_files_owner_and_reaches_it_through_a_link` | **Unshown** |
| One key takes all the holds | `a_key_cannot_use_up_the_room_of_others_or_of_backups` | **Unshown** |
| A search key lists holds | `a_key_sees_and_ends_only_its_own_holds_and_an_admin_all` | Lacking |
| A search key reads a sealed id | `to_a_key_that_may_only_search_a_sealed_id_reads_like_an_unknown_one` | Program |
| No certificate beyond loopback | `beyond_loopback_it_needs_keys_and_a_certificate_or_a_flag` | **Unshown** |

## Dense recall

| Fault | Test | Shown |
| --- | --- | --- |
| A new subject | `a_new_subject_of_120_documents_is_found_before_and_after_it_settles` | **Unshown** |
| A drift | `a_drift_that_goes_on_is_found_at_every_step_and_gets_cells_with_no_move` | **Unshown** |

## Queries

| Fault | Test | Shown |
| --- | --- | --- |
| `AND -`, `%` and `&` | `other_services_operators_mean_what_they_do_there` | Input |
| A docket number, with vectors | `a_docket_number_alone_and_an_exclusion_bind_dense_hits` | Program |
| An unquoted statute | `a_citation_outranks_any_number_of_its_scattered_parts_however_the_query_is_put` | Input |
| `"Harlow & Venn"` | `every_listed_spelling_has_its_verdict` | Input |
| Broken words, page marks, and Chinese | `broken_words_are_rejoined_and_unspaced_scripts_are_split`, `the_index_agrees_with_the_text_on_every_spelling` | Input |
| A list that was cut | `a_list_that_was_cut_at_its_candidates_says_so`, `test_a_list_that_was_cut_says_so_and_can_be_lengthened` | Program |
| The console drops a court | `test_every_part_of_a_filter_applies_or_is_explained` | Program |
| The compiler's Unicode version (by reading) | `every_character_reads_as_it_always_has` | **Unshown**: it would take another compiler |

## Import

| Fault | Test | Shown |
| --- | --- | --- |
| Two files of one name | `a_text_file_never_silently_replaces_another_of_its_name` | Program |
| A frozen gateway undoes a correction | `a_request_that_a_frozen_gateway_kept_cannot_undo_a_correction` | Program |
| A TSV with no quoting | `a_table_with_no_quoting_is_exact_or_refused` | Input |
| An open quote | `an_open_quote_never_swallows_rows` | Input |
| `\"` | `quotes_after_backslashes_are_read_only_by_option` | Input |
| `4/2/1950` | `dates_pass_the_same_checks_in_every_format` | Input |
| `n/a` among numbers | `text_among_numbers_or_dates_gets_a_message` | Input |
| Parquet's checksums and decimals | `parquet_is_exact_or_refused` | **Unshown** |
| `titel` | `an_option_that_names_a_missing_column_is_refused` | Input |

## Disks

| Fault | Test | Shown |
| --- | --- | --- |
| Scrubbing reads the cache | `scrubbing_finds_rot_under_each_cached_file` | **Unshown** |
| Batches that were never synced (by reading) | `a_batch_that_a_start_finds_survives_a_power_loss_even_if_its_sync_failed` | **Unshown** |
| Pages read ahead (by reading) | [Found to be counted](copies-follow-disks.md#scrubbing) | No fault |

## What the exercise found

`replacing_every_machine_in_its_own_zone_leaves_each_partition_in_every_zone` passes on 2dc3b9e. It replaces one machine at a time, and the fault
needs the new machines to start first. That order has its own test. `an_outage_counts_in_full_though_every_clock_was_set_back_during_it` and
`a_restarted_voter_gets_the_deletes_that_it_missed` pass there too, so they guard against regressions and show no fault of that release.
