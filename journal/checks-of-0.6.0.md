# What has been checked of 0.6.0

[Changed tests](changed-tests-of-0.6.0.md) have their own entry. Testers and readers were models. Nothing here was timed on a quiet machine.

## After the new seals, the fence, the migration and the new words

| Check | Result | Build |
| --- | --- | --- |
| The reviewers' 11 scripts of open leaks and wrong answers | All behave | 4cf32428 |
| Their 225 scripts of fixed bugs, with the legal ranking | 199 behave | 4cf32428 |
| `rules` seeds | 300 pass | Before the fence |
| `stories` seeds | 24 pass, and 120 did before the fence | eb3d3672 |
| Plain and `mishaps` seeds | 100 and about 53 pass | Before the last changes to adoption |
| The outside check, with settlements and lifts | 258,165 checks with no violation, and then two runs with [one each](#two-flags-on-receipts). Erasures, splits and zones are untried under its new model | 4cf32428, eb3d3672 |
| An upgrade of 1,936 opinions from 0.5.0, a new import and a restart | The same totals before and after the restart, and no panic | eb3d3672 |

The 26 scripts that do not behave were judged by their last lines.

| Why | Scripts |
| --- | --- |
| They expect the old seals, and have a copy in `tests/bugs/fixed` | `replay_seals_forever`, `overtaken_put_deletes_correction`, `late_copy_seals_forever`, `erased_value_stays_in_raft_log`, `limit_erasure_takes_corrected_vectors`, `limit_read_at_withholds_public_vectors`, `veil_hides_correction_with_a_time`, `withhold_weakens_rules`, `erasure_never_ends_under_lag`, `limit_import_hides_correction`, `limit_late_lift_loses_filing`, `old_backup_hides_correction` |
| The fence refuses their set-up. Only the first has a copy | `follower_drops_rule`, `old_majority_loses_seal`, `recovery_shows_sealed`, `lost_batch_wedges_index`, `retiring_parent_never_lends_after_recovery`, `damaged_parked_file_counts_as_a_copy` |
| Their mock of S3 ignores conditions. No copy | `s3_refusal_ends_follower`, `s3_fallback_unseals` |
| It expects an old hold's snippets to stay | `upgrade_changes_held_snippets` |
| They need a download, and ran with no network | `reranker_buries_exact_name`, `understood_ranks_otherwise_with_models`, `python_httpx_unbounded` |
| Not traced. A development build on a busy machine got 429, or ran out of time | `counts_slow_with_deletes`, `hold_leaks_memory` |

**A tester** tried seals, restores, imports and the recovery runbook on real processes for about 17 minutes, and saw no leak or loss but in a second cluster.
It found that sealing a rule's filings passes over corrected drafts, which [is fixed](leads-of-0.6.0.md); that `adopt` named nodes that did not follow; and that two messages named a deleted command. The last two were mended, and their scripts were not run again.

**A second reader** saw five files: `last_copies`, `thin_links`, `erasure`, `full_disks` and `voter_changes`. It called the two new expected failures weaker, since a failure anywhere, or any slowdown, would pass. The handover now fails only at its last line. The thin link has no second bound.
It noted that the erasure's test no longer has puts that arrive at a full disk. It read no other changed test and no script.

## Two flags on receipts

The outside check with `--clerks` raised these in a full run of the tests. Both are listed as open bugs. Their causes come from reading, and neither has a test of its own.

| Flag | What happened | Likely cause |
| --- | --- | --- |
| `withheld.cited_match` | A receipt cited docket `99-43179`. A rule for `99–43179`, with a long dash, caught it; an admin released it whole; a new text came, and the receipt rightly withheld it. At the end, when the rules are lifted, it showed again | A lifted rule is matched by its hashes, which miss other spellings |
| `citable.withheld` | A released hit was shown twice, withheld once in the seconds after the nodes came back from a fault, and then shown | A receipt is opened at a view that may be older than the release, while withholdings bind at once |

`--clerks` had been added to `scripts/test` an hour before. **It was taken out again because of these flags,** so the short runs have the workload of 0.5.0, and settle nothing. Put it back with the fixes.

## Not done

- **Nobody but its author has tried** the new words, names, passages or import, or the migration.
- A second reading of the other changed tests. Their authors call these weaker: `remade_rule_survives_imported_lift`, `old_backup_hides_correction`, two inputs with `&` in `names.rs`, and the store's `gaps` seeds, which fell from 200 to 40.
- The fence's author agreed that the stopped voters, the emptied voter and the second cluster are inherent. The other limits, two of them new, have had no second reader.
- 1,000 seeds of `stories` and of `rules` on one build; the tests on two cores; CI beside busy loops.
- The cost of the fence, of the marks for whole numbers, and of import's tree. Building a keyword segment takes 6% more instructions, and citations may be searched more slowly.
- Hits for `§ 20-54` were 1.08% wrong when last measured. Causes were mended afterwards.

## Leads

- **The full log.** After the handover in `last_copies`, each log node kept its one 600 KB batch file for 160 simulated seconds, while its Raft logs filled the rest of the 1 MB. Why it is not trimmed is unknown.
- **The thin link.** The shard receives 332 KB for 250 KB of batches, so a hedge probably fetches two twice. From second 2 to 8 its heartbeats get no reply. It is not ready after 16 s either, so it may never be.
- Five leads on seals and backups [have been settled](leads-of-0.6.0.md).
- Files from between two builds of this work made a shard panic, in `postings/blocks.rs`. The keyword format had changed under one number.

## What slowed the work

Nine builds on 32 cores reached a load of 700, and their compilers' caches filled the disk twice. A full run of the tests moved at 14 a minute until it was given priority and its data was put in memory.
Files passed from one editor to the next under a lock. Two large changes held about 100 files each for an hour, and were landed by another hand before their tests passed. Smaller steps would have left time for testers.
