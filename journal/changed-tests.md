# Existing tests that changed

A test may be replaced only by one as strict. So a second reader, who did not write the change, compares the old test with the new one.
This page keeps those verdicts for [0.4.0](#in-040) and [0.3.0](#in-030).

## In 0.4.0

Each author listed the tests that a change had altered, and second readers went through those lists. Nobody read every changed line:
[the last section](#changes-that-were-read-last) says what was left. Every verdict of **weaker** is in bold, also where the test has since been mended.

### Stamps and late writes

[Stamps](stamps.md) replaced the guessing of which put came first, and the waits that went with it.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| The log's `overtaking` and `recent_puts` | Their code was deleted. The simulation's `corrections` replaces them | **Weaker** at first: every correction came 100 ms after its draft, and its gateway was never cut off first. Both are now tested, as are a stalled body and a suspension. One case that 0.3.0 ordered stays open, with an expected failure |
| `dating::a_request_that_lay_unread_for_60_ms…`, an expected failure | Deleted, on the proof that a copy without a stamp can't be dated | Accepted with a doubt. The proof covers a proxy's copy, but 100 ms is a chosen threshold. `docs/api.md` states the limit |
| The script `kept_batch_undoes_correction`; `late_calls::a_kept_copy_that_is_within_its_last_commit…` | They had no stamp, so the same proof applies | Accepted. The stamped replacement is stricter: it passes, and checks `superseded` |
| `late_calls::a_held_up_batch_undoes_no_correction_though…`; the kept requests of `imports` | The draft may now be saved, and lose | As strict: they read the text |
| `late_calls::…judged_without_waiting_for_a_lagging_index` | The same | As strict on content. It no longer shows that a held-up batch is answered without waiting for a lag, because that is no longer so. The changelog says it |
| `imports::a_request_that_was_given_longer…`, `…only_vectors_spares…` | The waits were deleted | Accepted: they tested only those waits. `correct_after_a_kept_request` keeps the promise |
| `imports::import_while_a_file_goes_away` | It needs no failed import first | As strict: no assertion changed |
| `paused_gateway::of_batches_that_waited…` | It sends 600 batches in place of 4 | Stricter |
| `late_calls::a_stamp_of_0_or_from_the_future…` | A stamp of 0 is refused | Stricter |
| The Rust client's tests | An empty write takes the stamp | As strict: bodies and counts are still exact |
| Python's `test_a_batch_on_a_slow_link…`, `test_nor_does_a_refusal_of_a_second_attempt…` | Only watermarks carry `land_within` | As strict, on the one path that still has that logic |
| Python's `test_a_later_watermark_never_passes…` | The batch in doubt goes again alone | Stricter: it also checks the unsaved ops |
| The simulation's `corrections::correct_during` | Its pause is shorter, to save CPU | As strict in effect: after an error it still waits 1 s on a healed network. It gained an outage of 400 ms |
| The model of `tidemark check` | Stamps order the puts of one revision | Exact for stamped batches, and stricter in sending late drafts. **Weaker** without a stamp, since no client knows which one the gateway chose. Of two puts that overlap, either may win, where the later commit had to. A put that is sent after the other's acknowledgement must still win |
| The writers of `tidemark check` | Before any acknowledgement they stamp with 1, since 0 is refused | As strict. The model judges by the stamp that was sent |
| A checker of recorded histories, which is not in this repository | It ordered puts by their commits | **Weaker** in its first form: a correction could lose to any unanswered draft, however much later that was sent, and to any overlapping one. The reader's form allows that only within 150 ms or for a loser that got no 200, and checks the converse |

### Seals

| Test | Why it changed | Verdict |
| --- | --- | --- |
| Three tests in `seal_meanwhile` | The command makes another call | As strict. Only the call that is held up differs |
| `seal_meanwhile::an_import_sweeps_for_every_rule…` | An import no longer waits | Stricter. The import must end, with the matches already hidden |
| `seal_rules::an_import_makes_a_rule_that_was_lifted…`, `another_clusters_rule_is_imported…` | Orders have ids, so two options went | As strict about what is shown. The refusals that they checked no longer exist |
| `seal_rules::a_gateway_that_knew_a_rule_as_imported…` | An imported rule veils | **Weaker** at first: a null `deleted_revision` also passes if nothing is sealed. It now checks that the filing is hidden |
| `seals::seals_and_rules_move…` | The file no longer has the filter in clear | As strict. It still changes one character |
| `an_old_logs_rule_is_the_clusters_own…` | Restored rules no longer have a claiming commit | As strict for what remains. It dropped the case of a rule that was added with a `created` |
| The unit tests of screening, rules and their encoding | They moved to the seals crate | **Weaker** at first: two of five were lost, on the limit on rules and on past seals of format 3. Both are back, less the part on joining, which is deleted |
| The log's `one_rule_is_fetched_without_the_others` | Rules became orders | Slightly **weaker**: it compares the rule's id, which is a hash of its filter, and no longer the whole rule |
| `receipts::a_loss_vouches…` | Its bug was fixed | Stricter: exact values, with and without a known backup |
| `last_copies::a_lost_put_waits_for_the_lifting…` | It failed once seals became orders. It made its rule after the lost put, and lost no lift | The assertion is the same, and the story now fits the title. The old story's outcome has changed: a rule that is made and lifted after the lost put now seals it, as it would have if the put had not been lost |
| The oracle and the ending of the simulation's stories | They had missed a correction that overtakes a sweep | Stricter. The oracle requires one more delete, and veiled vectors get a sample of their own after an erasure |

### Backups and restores

Limits C and E are proved in [seals as facts](seals-as-facts.md).

| Test | Why it changed | Verdict |
| --- | --- | --- |
| The helpers `Place::run` and `Move::finish` | They open a cluster that waits for its writers | As strict on content. They open it only when it says that it waits, but the restores of rules alone in `corrections` would not notice a needless closure |
| `two_clusters::no_search_or_hold_sees…` | It replaces an expected failure | Stricter for an empty importer, but the bug was not wholly fixed: one filing before the import, or a second import, still leaked. Both are fixed and tested. A cluster with holds has a new expected failure |
| `two_clusters::a_rule_that_is_lifted_after_a_restore…` | An expected failure became limit E | **Weaker**, and the proof is sound: the new cluster gets the same put and the same file whether the filing came before or after the lift. The test did not assert the limit itself, and now does |
| `two_clusters::a_hold_from_before_an_import…` | The same | **Weaker**, and accepted. The proof is sound for a file of seals alone, but the old cluster could export each filing's revision at each seal, at the size of the corpus. The test asserted only the remedy and ignored the command's failure. It now asserts both, and that the other match is hidden at once |
| `two_clusters::a_filing_that_passes_through…` | An expected failure became limit C | **Reversed**, and the proof is sound: its inputs are those of a live entry into the docket, which must withhold. The proof does not cover a replay that a watermark announces, where the cluster errs towards withholding. Stricter in checking that revision 3 is shown |
| Eight tests in `meanwhile` | A restore copies nothing | Accepted: their code is gone, and `a_second_run…` has three timings of the leak. Two other tests now deliver the correction, which is absent until the writers bring it. The one that no longer expects a stop keeps its last assertion |
| Three tests in `corrections` | The waits are gone | As strict or stricter: the retention is 600 s, the correction stays shown, and the old view is empty. The third filing's vectors are now kept, hidden, until an erasure |
| `replays`, `seals`, `receipts` | `--caught-up` is gone | As strict for the new rule. One case is lost, since no restored rule does it any more: a live writer's watermark deleted for ever while a silent writer replayed |
| `audit`, `past_seals` | They use `seals import --audit-log` | The same assertions. They lacked 0.3.0's rules and a lift of unknown outcome, which both leaked. Both are fixed and tested |
| `past_seals::…keep_arriving`, two comparisons of rules, `an_audited_seal…` | The command makes one call, restored rules count as imported, and an empty importer is closed | As strict. They expect the same filings, and still compare whole rules |
| The scripts `lost_ahead…`, `withhold_after…`, `texts_sent…` | They call `tidemark open` | As strict. They open before anything is delivered, so the closure hides nothing |
| The simulation's `a_seal_binds_every_inherited…` | A restore makes new calls | As strict: only its set-up changed |
| `veils::an_erasure_waits_for_the_correction…`, new in 0.4.0 | It failed as first written. The old cluster now gets the correction too | The same assertion, on a **narrower** story. If only the new cluster gets the correction, the veil covers the whole revision by design. The first form never passed |
| `a_forced_recovery_takes_no_rule_or_lift_out_of_a_backup` | A restored order says that its ancestor swept for it | As strict: the same eight stories compare whole orders |

### The log, zones and disks

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `old_disks_that_no_node_contradicts_resume…` | An expected failure with [no possible fix](old-disks-without-a-witness.md) became a test of the limit | As strict. The proof holds, and the test also requires health and every other filing. It no longer asserts that the sealed filing returns, so it would not notice if its set-up stopped losing the seal |
| `the_cluster_comes_through_each_mishap` | A seventh mishap loses a zone | Stricter. The six earlier seeds stay |
| The simulation's `Cluster::stop` | It waits 3 s in place of 2 | As strict. A real node waits 3 s |
| `fast_clocks_are_skipped_over_only_once`; the simulation's check of ready log nodes | Clients' commit numbers jump, so these use the log's own | As strict: the same bound, and the same batches are owed |
| The horizon of `tidemark check` | A jump must not make it forget | As strict: it never forgets sooner than before |
| Three tests in `last_copies`, one in `one_log`, one in `voter_changes`, and `a_full_disk_has_room_to_erase…` | Their bugs were fixed | Stricter. The workloads are the same, and must now pass |
| `a_shard_serves_once_it_has_erased_a_kept_copy…` | Its bug was fixed | Stricter. Within the same 20 s the shard must be ready, and its copy kept, clean and able to serve alone |

### The store and the indexes

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `replays::holds_of_0_1_0…`, `holds_of_0_2_0…` | 45 and 12 held searches that later seals thinned are now exact in a partition | **Weaker**, and justified by promise 8, which already allowed that. Their hits are bounded by the record and the exact answer, and their number was observed, not derived. They had also stopped checking `left_out`, and that a restart keeps their answers. The first is now bounded, and the second checked. All other searches, and all of 0.3.0's, are bit for bit |
| The same tests | One test for each release replaces a loop, and each waits for resplitting | As strict, and stricter. A new archive now needs its own test |
| `later_seals_leave_a_good_list_under_a_codebook…` | Its bug was fixed | Stricter: the same bound, on 15 cases that include the old one |
| The script `counts_slow_with_deletes` | A unit test replaced it | **Narrower**. It pins the cause, with and without a hold, but nothing now measures the time |
| The refusals of a newer manifest, content and history of `tidemark check` | Each format has a new version | As strict |
| `a_newer_programs_directives_are_refused…` | The same | **Weaker** at first: it tried version 9, so versions 4 to 8 could have been ignored. It tries the very next one again |
| The store's `model` and `veils::a_replica_that_lags…` | A read of vectors goes by the pinned keyword commit | Stricter. The model lost an exception, and all three reads must hide the filing |
| `applying_rests_after_a_job_during_which_searches_queued` | A lane [no longer rests beside an idle core](upkeep-by-backlog.md), so a search now holds the core | As strict for the rest that remains: the same work, and the same 390 ms. A new test has the idle core |

### Queries and words

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `citations_as_items::words_before_a_year…` | The refusal was deleted | As strict. Its successor checks a match and a miss in the same four forms. It dropped one remark, and the form with a docket number |
| `citations_as_items::an_unquoted_caption_in_capitals…` | Two initials gained a second reading | Slightly **weaker**, and justified. Beside an operator it compares verdicts and not whole queries, so scores there are no longer compared |
| `case_names::without_an_operator_a_name_stays_words` | `&` before a company's name is an operator | **Weaker** for one name, and justified. The name must find its own text, but no longer has to require nothing. A new test has a match and a miss |
| Two lines of `spellings.jsonl` | `SMITH V. U.S. /5 immunity` pinned a bug, and a page number in a phrase pinned a limit that was lifted | Stricter. The first has a match and a miss, and `printed.jsonl` requires the second to match |
| `a_name_and_its_suffix_do_not_exclude_themselves` | Removed with [a proof](bugs/caption-excludes-itself.md) | Accepted. The proof holds, and `Miranda -waived` and `understood` are tested |
| `a_cursor_of_0_3_0_outlasts_new_spellings…` | The sixth cursor now works | As strict. It checks that the cursors are accepted, and not what their pages hold |
| `marks::shown_by` | `understood` echoes the query | As strict. The field must equal the request's text before it is left out |
| `exhaustive::every_eligible_match_is_counted…` | It pinned a false total of 0 | Stricter |
| `the_short_cut_changes_no_word_or_mark`; keyword `language` | The sixth rules for words were added | Stricter. Each earlier set of rules keeps its 5,000 rounds, and the index must agree on `printed.jsonl` too |
| Two texts in `printed.jsonl`, and the sixth rules' digest | The unreleased rules were still changing | No expected verdict changed, and none of the three was in 0.3.0. The texts' first forms were not run again |
| `test_a_page_says_how_its_query_was_read` | It uses another word | As strict |

### Import, the gateway and the test tools

| Test | Why it changed | Verdict |
| --- | --- | --- |
| Five tests of backslashes in import | The guessing was deleted | Stricter. Every possible escape is refused, in four columns and with four delimiters, and both options are checked |
| Five tests of lists in import | The same | Stricter in kind: both expected failures now pass, and items are checked. There are fewer examples |
| `another_programs_syntax_is_not_stored_as_a_value` | `\N` is first refused as an escape | As strict. That refusal is tested among the backslashes |
| `test_markup_in_a_filing_shows_as_text` | The console's tabs have their own titles | As strict. The title is still exact |
| `each_route_in_the_schema_takes_only_its_roles` | Four routes are new | As strict. The count is exact, and each new route must refuse all but an admin |
| The outside check's `saved.read` | A sweep now deletes vectors too | Slightly **weaker**, with cause. Only a vector read of a filing under a rule already sent may show it deleted for ever. That delete is not tied to one commit. The `sealed.*` checks are unchanged |
| `scripts/test` | It uses nextest | As strict. There are no retries and no default filter, and the doc tests have their own step |

### Changes that were read last

`drains::a_drained_log_node_never_gets_the_only_copy…` failed in its set-up, which sent a batch while the sole voter restarted. A batch without a stamp
[now gets 503 then](dating-by-voters.md#the-design), so that one has a stamp. The faults and assertions are the same, and the test still fails if a drained node may keep copies.
It is **weaker** in no longer requiring that a batch without a stamp outlasts the restart. A new test requires the refusal, that nothing is saved, and that a second try works.
Since 0.3.0 passed it, the original story stays too, as an expected failure among the known issues. A second reader agrees that the old test was right.

`correction_refused_at_new_leader` was moved among the fixed bugs' scripts, and then got the 503 in one of six rounds of a full run. It is unchanged, and is an open bug again.

No author listed the following. They were found by asking the history which files of tests had lost a line, and a second reader found them as strict as in 0.3.0. That reader did not check other readers' own repairs.

- The store's `model`, `random`, `history`, `exhaustive`, `erasure`, `missing_since` and the unit tests of gaps, as they learnt stamps, veils and joined times;
  and its `queries`, `tombstones` and `veils`, for reads under a hold.
- The unit tests of batches and of the log's store, the log's harness and the fuzzed messages, for the new batch format.
- The model of consensus, for farewells.
- The backup tests' mock of S3, `histories` and `two_restores`, and Python's `test_requests`.
- `no_trace` and `upgrades`, for the stored clusters of 0.3.0.

Nor did anyone read the repairs that the second readers themselves made, which the tables describe.

### The last ten known issues

A model that wrote none of these changes read them.

| Test | Verdict |
| --- | --- |
| `corrections::a_batch_without_a_stamp_that_waits_through_a_restart…` | Stricter: it asserted a needless 503, and now order too, with 1 and 3 voters |
| `…a_correction_that_lay_unread…`, `drains::…outlasts…`, the scripts `correction_refused_at_new_leader`, `at_reads_replay_after_recovery` | Stricter: the same bodies, which must now pass |
| `corrections::a_held_up_batch_waits_out_any_lag…` | As strict. One batch no longer waits, and a new test says so |
| `dating::commits_that_are_replayed…` | Stricter |
| The two stories of unrelated recoveries | As strict, and both must pass. `one_log`'s helpers keep their steps |
| Three tests moved to `backup::late_writers` | As strict; the one with holds is stricter. `assert_hidden` accepts any error, as before |
| `backup::veils::an_erasure_leaves_a_cited_revision…` | Stricter |
| cli `veils`, store `veils::an_erasure_removes…`, `gaps::tests` | As strict for the new rule. The entry is no longer freed, which is a stated cost; a new test has it freed after deletes |
| sim `erased_veils` | As strict. It newly requires that every correction is kept |
| Stories' oracle | Stricter for texts and receipts. The ending is **weaker** in one way: after an erasure it delivers every filing's vectors again, so the final comparison can't see vectors that were wrongly lost. Sights during the run still can. It should deliver only those that `vectors_may_be_erased_through` allows |
| `full_disks` (two tests and the wait), store `erasure::a_file_that_is_replaced_from_memory…` | As strict or stricter. The wait keeps its 100 s |
| vector `partition.rs` (aba841e2) | A helper follows the new trait; no assertion changed |
| text `open_bugs.rs`, removed by acc0a13e | Its one expected failure (`410 U.S. 113` matches `93 S. Ct. 705`) is gone. `a_query_can_cite_a_case_in_its_other_forms` seems to replace it; the reader did not check that |
| f269731e: `revisions_grow_and_the_corpus_keeps_its_size` | Stricter: every edit finds a live document, over 2.5 laps |
| f269731e: `content_is_the_same_in_every_build` | As strict: the same golden content, and the new document number is pinned |
| f269731e: verdict | The overall p99 is dropped only under `--overload`, whose own conditions don't judge the calm before it |

It also read the new proofs that a case has no fix.

| Proof | Verdict |
| --- | --- |
| Vectors can't be both erased and kept | Sound |
| Some room is needed | Sound for what it claims. It admits that a whole file's room is this design's need |
| A stamped batch against one in doubt | The two runs do look alike. But a 503 is safe in both, as the entry admits, so it is a chosen trade-off and no proof |
| A rival log gains a node | Sound, given that a rightful recovery must admit new nodes without the operator's word |
| A put under an ended order with no watermark | Sound |
| "Matching, public, matching" at a restore | The first half is sound. For a writer that sends only its latest put and a current watermark it rests on veils never being withdrawn, which is this design's choice |
| rivals-at-the-leader.md, "can't lose to a draft" | Was **unsound**: it assumed that a landed put can be seen. Fixed |

### Speed, cold tombstones and the legal ranking

Two more models that wrote none of these changes read them.

| Test | Verdict |
| --- | --- |
| store crashes.rs: lists the cold store's folder; the "newer" manifest is 5 | Sound, and stricter |
| store retention.rs `repeated_deletes_leave_one_tombstone…` | Sound. It counts the cold store's tombstones of all three indexes: 3 x 50 |
| store history.rs, random.rs, stress.rs: `sampled_one_in`; random.rs gains Turnover | Sound. The earlier cases keep their seeds, steps and ten required paths |
| vector bulk_load.rs `the_strays_of_a_load…` | Sound. "No small codebook" is now asserted at 167,000 rows, not 267,000, since an urgent codebook is due past 180,224 on purpose |
| vector training.rs `a_large_index_with_no_cells…` | Sound, but narrower. It still wants eight usual steps, now at 25,000 rows, past the brake. It no longer covers an urgent move short of the brake |
| vector partition.rs, kernel/tests.rs; keyword support.rs; cli backup/age.rs; the harnesses' `token_bits` | They follow new signatures. No assertion is weaker |
| check refusals.rs: the "newer" history is 5 | Sound |
| keyword bound.rs | Only additions. Its pages had no headers until bcad33dd, which is how the miss got in |
| fields words.rs; sim lost_recoveries.rs (helpers extracted) | Sound; the first is stricter |
| python conftest.py: `--date-field unused` | Weaker in reach: no cluster that this helper starts has the default date field |
| The script `words_outrank_a_citation` | It now asks for the legal ranking. A request that does not is ordered as before |
| text `open_bugs.rs`, deleted | No objection. It asked that a citation match a bare parallel one, which [nothing can know](legal-ranking.md). `cluster::ranking` tests the case in which the corpus links the two |

`ranking::only_an_eligible_case…`, new in 0.4.0, failed in 18 of 32 runs. Its session named no token commit, so a search could rightly pin one from before the load. The session now covers all three indexes.

### Corrections, restores and one dense rule

| Test | Change | Second reader |
|-|-|-|
| `seeds::a_correction_is_shown_after_drafts…` | This expected failure depended on a seed's draw. The scripted `a_late_copy_of_a_veiled_put_deletes_nothing…` replaces it, and fails without the fix | Stricter: it required the bug. Its replacement is narrower, since it drives the seals crate's model cluster and no gateway or log |
| `paused_gateway::of_batches_that_waited…` | 40 fresh puts must each land within 150 simulated ms, where one had 1 s | Stricter. The other assertions are unchanged |
| The store's model, and `an_erasure_removes_a_veiled_filing…` | A keyword read of a veiled filing with no row must say `is_veiled`. They required the opposite | As strict: both still demand an exact value, and no content |
| The model of `base/seals/tests/stories` | Like the product, it no longer widens restored veils | As strict: no story's ending changed. It changed with the product, so the two new tests in `backup/veils.rs` are the independent check |
| `the_limits_by_which_holds_replay_stay_as_they_are` | Codebook 6's limits doubled before its release, since they now count the cluster's matches | As strict: the same seven cases, exact. No released hold has codebook 6 |
| The gateway's two tests of `may_hold_more`, and the vector crate's model partition | They drive `Inquiry`, and the model answers as a whole cluster. `partitionings.rs` has real partitions | As strict: the same oracle, and the tie still allows no second call. The property no longer bounds the rounds at two |
| `log_nodes_are_not_all_ready…`, which is new | Its draft gave two copies of 13 MB a minute over 2 Mbit/s, which no design could meet. The links have 10, and it fails without the fix | Justified: two copies take 104 s at 2 Mbit/s. Its neighbours only gained an argument of 0 |
| Tests that name a partition | Splits gave partitions a new type | As strict: no expected value or limit changed |
| `memory::a_rush_for_one_large_filing…` | It read memory after the rush, which no longer shows the peak, since large blocks go back at once. It reads the kernel's high-water mark | Stricter: that also counts the program and mapped files |
| `opened_before_rule_is_swept.py` | It failed once at a load of 700, with no hits. It gave the shard 8 s for a checkpoint, without which the first batch is lost and given up too. With no sleep it fails in the same way. It now also waits for the checkpoint | As strict: the judge is unchanged. Nobody saw the failed run's logs |

### Strays, restored removals and the outside check

| Test | Change | Second reader |
|-|-|-|
| The store's model of restored removals | It keeps every one. It had copied the bug | As strict |
| `check_removals` | At a past commit, the inventory may list a removal that came later | Looser only at commits of a restore, which can't be read. Accepted |
| `full_disks::a_shard_that_loses_power_between…` | It cuts the power up to three times, and one cut must fall between the files | As strict; its set-up was wrong |
| The expected failure in `lost_recoveries` | Replaced in `strays`: the shard serves once it is adopted and recovered from | Stricter on safety. It no longer asks that the cluster closes, which it still does not |
| The stories' ending | It delivers again only the vectors that an erasure may have removed | It had also stopped delivering sealed dockets' texts. That was restored, and a third reader found it stricter than before |
| `force_recovery_not_refused.py` | A copy that waits 60 s for a step of 30, not 20, and reads the message | As strict; the original is wrong |
| The gateway's stamping, the format-6 snapshot and spare pages | They follow intended changes | As strict |
| `partitionings`, large receipts' staleness, two kernel tests, and the split's former expected failure | They assert more | Stricter |
| `tests/outside` | It models stamps and veils, and a rule binds once it is `swept` | As strict, in the parts that were read |
| `…whichever_way_its_veil_travels` | It opens its importing clusters, which may now close | As strict about what is hidden |
| `memory::control_characters_count…` | It repeats a read that gets 503 | It needs the same 200 and 413, but not at the first try |
| `a_held_read_hides_…` | A correction under the veiled revision now has its past vectors hidden too | Weaker: a public correction's vectors are withheld. That is [the price of closing a leak](bugs/past-vectors-and-clocks.md), not a proven limit |
| The harness's `load_into` | It sends a batch again that was held up without a stamp | None |
| Helpers of `strays` | Moved, with no assertion changed | None |

At a load of over 900 on 32 cores, one restore test met "no leader" in its set-up, and two Python tests of `collapse` passed their 2 s. None was changed.

## In 0.3.0

A reviewer who had written none of these changes read each test, checker and model that lost or changed a
line since 0.2.0. Two had become weaker and one had lost a case. All three are restored.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| Cluster `replays` | Searches with `tokens` leave out blank token vectors, and the recorded corpus has some | Weaker: four hits of any kind could differ. Exact again; see below |
| Store `random` | A tenth of its ops became blank puts | Weaker: a store with blanks searches by other paths, so the usual ones were hardly checked. Every seed now runs both ways |
| Store `entry`, edited months after | Three edits in place of one | The first case was lost. Both are kept, and pass |
| Store `model` | It had copied the bug in `missing_since`; blanks count as lacking | Stricter: it follows the promise |
| Cluster `retention`, held search | The hold takes a session, and the first size must be over 1.9 MB, not 0.5 | Justified; see below |
| Vector `training`, put during a move | Its later rows were 30% longer by accident, which now makes them strays | Justified, with the same limits. `strays` covers longer rows |
| Vector `training`, earlier version | Also version 3 | Stricter |
| Cluster `receipts`, lifted rule | It asserted a leak | Stricter |
| Cluster `imports`, redaction | Real vectors, and searches without `tokens` | As strict: no blank can explain the empty answer |
| Backup `refusals`, interrupted restore | A half-restored cluster is closed | Stricter: a search with no limit is refused, and says why |
| Backup and `receipts` helpers, simulation's `force_recovery` | They open the cluster | Same assertions. `closure` tests the closed state |
| Backup `outages` | Its mock of S3 moved | The same 12 failures |
| Newer batch versions, in `wire` and `upgrades` | Version 2 exists | As strict: `wire` tries the very next one |
| Sequencer's unit tests | They tick under format 3 | As strict for new ticks. `clocks` and `recoveries` replay format 2 |
| Log's and map's harnesses | Reports and heartbeats have new fields | Same assertions |
| Cluster harness, outside check, simulation's `holdings` | They look for panics; draining voters are checked too | Stricter |
| Console, sealed filing | Timers are stopped, or the hit leaves before the click | Same assertions |
| Python's proxy and mock, the count of routes, the sort order's examples, calls with new arguments | They follow the code | As strict, or stricter |

Later changes each had a second reader too:

| Test | Why it changed | Verdict |
| --- | --- | --- |
| Keyword `naive`, `segments`; text `words`; the bench's `reading` | New rules for words, and the order of groups | As strict or stricter. `reading` trusts the product's new marks |
| Keyword `language` | Some groups are now refused | Weaker at first: it dropped whatever was refused. It now predicts each refusal |
| `late_calls`, in Rust and Python | The bound moved from a header into the request | As strict. The case of a malformed bound was lost, and is back |
| `holdback` | A new leader expires nothing for one period | As strict |
| Simulation, rolled-back log disks; a voter that goes on alone | Witnesses close the cluster, or stop that voter | Stricter; as strict |
| Simulation, a log that was forced out of sight | The rival now follows its own map | Its seals are still made beside the rival and read back. It no longer requires the rival to rejoin, which it does not |
| A session from a restore on a faster clock | It asked for [a wrong answer](bugs/session-from-another-history.md) | Replaced by a test of the refusal |
| An imported rule and watermarks | It asserted a loss | Replaced. It checks "for ever" after `--caught-up` |
| Store, a copied centroid | The erasure now surveys holds | Its rows had been made easier. Unrelated rows are back, and the case that is missed is expected to fail |

No promise in `docs/promises.md` became weaker. A forced recovery now needs one more step, `tidemark open`.

A third reading covered the rest, and found these weaker:

| Test | What could slip through | Now |
| --- | --- | --- |
| Two in `memory` | They passed if everything was refused | They need answers too |
| A log that was forced out of sight | Health was asked for only once the rival was gone | Every other node must be healthy beside it. The rival does not rejoin by itself |
| The log's harness | It takes commit numbers from the records, so a needless skip passes | Left. Any restart may skip, and the chain of hashes still shows a missing record |
| `check` beside other users | It gives a write up after 1.5 s, and so does not hold a later acknowledgement to "saved" | Left: waiting is [what made others' searches fail](bugs/shared-check-causes-refusals.md). Alone, it waits as before |

The testers of later fixes read the tests that those changed:

| Test | Why it changed | Verdict |
| --- | --- | --- |
| The simulation's search of disks after an erasure | It trusted the map's `ready` for a node that had just booted | Rightly looser: it searches once the node itself says so |
| Store `gaps` | A version keeps more arrivals | Weaker at first, since its histories no longer reached the limit. They are now longer |
| Text `repetition` | A new input missed its bound, and was replaced by one that made no footnote | Wrong. The input is back, and the code meets the bound |
| Text `words`, each word's stretch | It failed at random on words that footnotes part | It checks their place and marks. Examples check their spelling |
| Vector, recall after later seals | Its fix replaced the cases with smaller ones | The first cases are back |
| `check`'s watermarks | They have `land_within` | The same oracle. Those batches no longer meet the guard against overtaking |
| Backup `known_issues`, `old_disks`, text `open_bugs` | Bugs were fixed | Their replacements are as strict or stricter. One query is now refused, not matched |
| The simulation's check of a ready log node's batches | A false alarm: [any log node's trim](simulated-mishaps.md#a-false-alarm) now excuses a batch | Slightly weaker, and sound on one log. Seeds with a forced recovery skip that check |
| The simulation's voters that are called back | Its wait for health passed at once, on a map that had not heard of the lost disk, so its delete raced the refill and failed up to half the time | As strict: it fails 20 of 20 without its fix. By accident the old one also covered [a stall on thin links](bugs/refill-on-thin-links-stalls-writes.md) |
| `corrections`' restore under a rule | The restore no longer deletes the revision | Weaker at first, since it read only the dense vectors. It now reads the token ones too |
| `one_log`'s rival log | Its set-up is now refused unless a shard is cut off too | As strict. Its expected failure is now the lost seal itself |
| The map's two tests of trimming | They expected the bug | As strict or stricter |
| `limits`' two batches that waited | It reads the stored text after every outcome | Stricter on that, and weaker on statuses: it accepts two refusals, because of an open bug |
| `limits`' batch that waited for its connection | Its draft and correction came under 20 ms apart | The same assertions. Its new first request would hide a stale date |
| `memory`'s long values | Its baseline came too late | Stricter on the baseline and the answers. It was looser above 18 cores for a while |
| Python's receipt with two conditions, `paused_gateway`, import's `formats` | Bugs were fixed | Stricter |
| `late_calls`' proxy, `limits`, the connection's and the values' unit tests | Their helpers were shared with new tests | As strict |

The testers of the last fixes did the same:

| Test | Why it changed | Verdict |
| --- | --- | --- |
| The map's `pairs_that_are_up_in_turn` | A new leader now waits 30 s beside a silent replica | Weaker at first, since it lost quick changes of leader. Both kinds run now, which a second reading called stricter |
| The map's `a_new_leader_starts_no_lower` | The same | The same assertions, 30 s later in the silent case |
| `memory`'s rush of listings | By mistake, beside another change | It passed if all were refused. The check is back |
| The benchmark's `reading` | Connectors pass over every page's footnotes | It changed with the product, so it is no independent check of that rule. The property of symmetry is |
| Import's `formats`, text's `open_bugs`, `known_issues`, `last_copies`, `old_disks` | Bugs were fixed | As strict or stricter. Which files take a folder's column changed on purpose |
| Three scripts on the gateway's dating | Fixed, and replaced by a unit, a log and a simulation test | Quicker and deterministic, but narrower: none has the real accept loop, a full gateway or a bulk load |
| Three scripts on restores | Fixed, and replaced by cluster tests | Nearly as strict, and one is broader. They have no wrong clocks, and no comparison once writers have delivered |

### The recorded searches

The old releases can say what the new hits must be: a sealed document gives up its place just as a blank one now does. `correct_for_blank_tokens` starts
each release on its stored cluster, seals the 27 or 28 blank documents and asks again. Of all the recorded searches, one gets other hits. In seven more only the token stage's
`left_out` rises, by 1 or 2. That count is taken from this version, as a seal does not raise it. The replay compares bit for bit with these corrections.

### The held search under load

The earlier form of the test ran about 80 times, several at once on two cores beside busy loops. Both of its faults were its own.

- In 11 runs the hold had no hits. It was placed without a session, before every partition had applied the load. With a session that never happened.
- One run never got under four times its first size. A fast poll showed the folder at 25,476, then 1,074,052, then 2,089,556 bytes: the first size was
  taken halfway through one write. The shard had rightly kept only two revisions, 4.30 MB, a hair over the bound. Waiting for 1.9 MB gives the bound
  that every other run had. The test of abandoned searches measured in the same way, and now shares the wait.

Two wrong turns. A trial with writes of 2 MiB never showed a partial size, which seemed to rule that cause out; but one partition's file is just under
2 MiB, and grows in steps. And compaction was suspected of starving at its low priority, but the test passed beside 45 busy loops on one core.

At the highest loads the set-up's writes got 503, since the log had no leader. The harness does not repeat them.

`one_that_goes_on_alone_while_cut_off…` later lost its two known spares, since a sole voter now waits for those and so never goes on alone. A second reader found it as strict:
its assertions are unchanged, and a new test covers the case with spares.

### Tests that 0.2.0 had loosened

- **Shedding** must stop within a second of an overload, where it once had half a second. ada0c6d made the rule gentler, since the old one answers too few when reports come 100 ms late, and that broke the limit.
  Two rules were tried in a model of that test. Forgetting faster while the queue is empty meets the old limit, but with reports 150 ms late it swings: 15% fewer answers,
  and waits of 140 ms for 78. Forgetting at once after 15-28 idle waves gave waits of up to 2 s. A 429 for half a second more is the lesser harm, so the rule is unchanged, and
  the test stays looser. It also bounds the refusals that come after half a second.
- **`tidemark check` beside an erasure** sets aside a failure if the index still awaited some delete while an erasure deleted, or the erasure lists that hold as ended. A second reader found that
  an answer's first fault, once excused, hid a sealed filing further on. Seals and the intersection are now judged first, and `seals_behind_another_fault` plants that case.
  The outside check finds the erasure's commits, and leaves an answer unjudged only if those had expired.
- **`bench`'s check of staleness** had [a second reading](real-text-workload.md#staleness-is-understated-on-a-starved-machine), which found it as strict.

### Tests that fail on a starved machine

Six cluster tests failed at loads of 500 to 850 on 32 cores. None was changed.

- **Two erasure tests** also fail on two cores beside 40 busy loops. An erasure waits until the batches that were stored before it can no longer be ordered, which is 1,500 commits.
  That takes 30 s at the usual rate, and the tests allow 3 minutes. So they fail once a commit takes over about 100 ms; here some took 500. The erasure was slow, and not stuck. The floor's holdback was the first suspect, wrongly.
- **A 404 from `seals lift`** was [a bug](bugs/lift-reports-no-such-rule.md).
- **Three backup tests** met two 503s for a passed deadline, and a status without writers, which is what an index with no leader gives. The harness repeats neither.

### Tests of memory and waivers that a second reader found weaker

| Verdict | Now |
|-|-|
| Nothing measured a large commit once `extreme_batch_fills_memory.py` was gone | `memory_of_a_commit.rs` applies 57 MB of empty strings. That adds 464 MiB, and 1,445 with `PART_BYTES` off. The bound is 700 |
| `a_rush_for_snippets_…` can pass without its fix | True: without it the peak was 2,171 MiB on 18 cores, but 420 on two. It stays, and `long_texts.rs` counts the fetches that a store lets in at once, which takes no timing: 8, and all 10 without the fix |
| `long_values_sort_…` took its baseline after the long page, and asked nothing after the rush | The baseline comes first again. The rush's answers are checked, and a search and both refusals follow it, repeated only while they get 429 or 503 |
| `sealing_an_earlier_revision_…` lost the delete and put in one keyword commit | Each of its five histories ends both ways |

With the early baseline, the sorts add about 130 MiB on 18 cores and under 30 on two; 72ac674 adds 497 and 27. So the bound of 200 MiB could fail a sound shard on 32 cores,
and the test starts its cluster on at most 16. There the sorts added up to 79 MiB in five runs, and 72ac674 adds 446. On two cores the test can't see the memory, and 72ac674 fails it only by a missing refusal.

A first form of the large commit's test ran on a cluster and did not end in a minute. Why was not looked into.

### Tests of batches that waited

Both are in `limits.rs`, and [failed now and then](bugs/waiting-connection-undoes-correction.md) on a busy machine.

| Test | Change |
|-|-|
| `a_batch_that_waited_…` | For a time it waited 50 ms between a draft and its correction, and made one new connection before the gateway filled. That hid a stale ring, and both are gone |
| `of_two_batches_…` | It checks the stored text after every outcome. It let both of a pair get 503 until [that bug](bugs/overtaken-batch-fails-its-neighbours.md) was fixed, and now requires a 200 in each pair |

## Checks that were restored after doubts and required stamps

A second reader, a model, found these weaker than before.

| Test | It passed although | Now |
|-|-|-|
| `backup::replays`, nine tests | A rule only doubted what it must delete | They ask for the delete. Two first send a watermark after the rule, and one of those accepts the backup, since a writer that is behind gets a doubt |
| The helpers `write` and `load` | A put was wrongly refused or lost, since they sent it again with a stamp | They send once and fail on `lost`. Only a correction has a stamp: one by `correct`, or in process tests any revision that the test has sent with other content |
| The outside judge | A correction's vectors stayed withheld without a session, a batch that waits was `unchecked`, or every match was doubted | Each fails, and has a lie in `prove.py`. [One window](bugs/unread-correction-hides-vectors.md) remains |
| The simulated stories | A correction's own vector was hidden, or an import doubted everything | A vector that was sent after the correction's text is owed. A filing may be doubted only if it has matched a seal |
| The seals crate's stories | A hold outlived an import | The model sweeps for imported ended seals, as the gateway does |
| `tidemark check` | A late draft lost with a plain 200 | It must be in `superseded` and `lost`, or in `unchecked`. The excuses beside an erasure and the 1.5 s stay |
| `last_copies`, `beyond_the_copies` | Opening failed for 20 s, or named a running shard as down | The first opens once. The way past a refusal needs a named shard that is down |
| `no_call_of_a_write_key_…`, `a_batch_whose_body_was_held_up_…`, `old_disks_that_no_node_contradicts_…` | No put came from the writer that is behind, a dropped draft got 200, or no seal was lost | Each is checked |
| `veils::an_erasure_waits_for_the_correction_…` | Only a correction that the old cluster had was spared | A second test has none there, with and without a fleet |
| `strays` | A shard that waits to be adopted closed nothing | [An expected failure](bugs/waiting-stray-closes-nothing.md) |
| The scripts' `carry_seals`, and two scripts | Any import failed, or nothing was settled | A failed import must name its filing or rule, and a settlement must take |
| `bench`'s tests | They failed instead, when retried writes left no answer of a run decidable | Each run lasts 20 s in place of 3, and must judge an answer |
| `correction_refused_at_new_leader` | The correction got any other refusal | It must get 200, and is read back |
| Three scripts that import seals | The import withheld a filing, after which nothing was checked | They go on to their last check |

Three of the store's tests changed with the product:

| Test | Change |
|-|-|
| `vectors_under_a_doubt_leave_no_index_stale` | It asserted a bug. `a_revision_above_a_doubt_is_missing_…` asserts the reverse, of `missing` and of a search's gaps |
| `model.rs` | Its `missing` follows that fix, and is still exact |
| `veils.rs` | Two tests give their veil a mark, as a gateway does. A veil without one has its own test |
