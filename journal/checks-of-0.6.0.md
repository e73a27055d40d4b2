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
| The outside check, with settlements and lifts | 258,165 checks with no violation, and then two runs with one each, both [since fixed](lifted-rules-and-spellings.md). Erasures, splits and zones are untried under its new model | 4cf32428, eb3d3672 |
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

## The second round of checks

| Check | Result | Build |
| --- | --- | --- |
| Copies of the seven scripts that the fence or the S3 check refuses, given `--without`, `adopt`, a witness, or a mock that honours conditions | All behave. A second reader agreed that each still looks for its bug. None was run with `--control` | ce114859 |
| A tester on the migration: three clusters of 0.5.0, with 54 kills | 433,824 checks, and no difference from a fresh load. Rules, splits and full disks were not tried | ce114859 |
| That tester on words, names, passages and hidden text | 11 wrong of 377 pairs of words, 9 of 187 names, 10 of 70 headings, and 63 of 122 hidden words stored. All are fixed, or are among the limits | ce114859 |
| The outside check with `--clerks`, after the fixes to receipts | Seven runs, two with followers: 1.9 million checks, and no violation | e0dd9b31, 531ab785 |
| A tester on the tutorial and about 1,000 drafts | No leak. An ellipsis or a bracket could hide a "not", and some quotations were skipped in silence | c1044fef |
| That tester on the upgrade's runbook, three times, with a kill during `finish` | None of 3,161 writes and 2,166 searches failed, given one retry at the other gateway | c1044fef |
| 500 seeds of `upgrades` | No broken promise, but 102, 186, 322, 334, 407 and 457 never recovered. Moved shards waited for the fence, which was mended afterwards. Those six pass at 6e586497, where their timing differs too | 41f8aab2 |
| The last tester on settlements, lifted rules and forced recoveries | No loss. One stall is among the known issues. A rule that is lifted during its sweep binds no receipt, by design, which the page now says | c1044fef |

[The first changes to tests](changed-tests-of-0.6.0.md#a-second-reading) had a second reader, who tightened 16, and found that three of the limits could be narrowed. Two further readers judged the later changes up to 7833211e, and found none wrong. These are weaker than they could be:

- The outside check now allows a released filing among what is new, which it had wrongly flagged, but does not demand it.
- The oracle takes a 410's word that a cursor is from before an upgrade.
- The store's tests of rot and crashes now mostly meet word codes, and the simulation's texts mostly zstd frames.
- No random seed meets the refusal of a recovery on a former voter.

Three tests failed once voters [needed vouching](the-fence.md#two-holes-in-every-voter), and their set-ups were changed: `a_follower_needs_no_shard…`, `the_first_map_after_a_power_cut…` and `accept_loss_ends_backfills_refill`. A reader found them as strict.
The dense test `seal_ever_more` makes 240 searches in place of 200, to meet its own guard against an empty run.
The replay of 0.5.0's holds had demanded that release's approximate lists, which the new dense rule changes. It now demands the same scores, full lists, 95% of the exact hits, and equal answers after a restart. That is weaker, as the contract for older holds is.
`stored_veils` raced the sweep that follows an upgrade. It failed once in CI, and then 60 times of 60 with ten copies side by side. It now waits for that sweep, and for its own corrections to be applied before it lists filings.
The outside check of an upgrade missed 52 searches beside the other steps of CI, at a load near 200, from before its first restart on. It keeps its limits and now runs alone, so it would still fail on a busy machine.

The new test of an overload of dear searches first allowed 2% of slow misses, was eased to 12.5% by its author, and still failed 5 runs of 14, since scenario tests are not fully seeded.
Its bound on throughput stays a test. Its bound on slow misses is back at 2%, as an expected failure, so nothing guards today's 9-13%.

## A tester on the last changes

A model that wrote none of the code tried real processes, built from d1e10b37 or 90803987, on a busy machine. It found two leaks and one false claim.

| Tried | Result |
| --- | --- |
| Walls: 60 filings with five rounds of edits, corrections and patches across a wall, read at mixes of five holds. Again after expiry, kills and a split | Three seeds, 6,150 requests: no leak, and no filing missing |
| The same, written by acf4ed1d and then upgraded | **A leak.** Older programs did not note corrections, so a walled draft's vectors show at holds from before the upgrade. It is a known issue. 0.5.0 itself was not run |
| Three clusters that differ only in their walled vectors, with fleets ahead and behind | 484 requests each, and no difference, `left_out` included |
| 201 requests before and after walled filings arrive: warnings, facets, lists, `cites`, checks and mcp. 137 receipts of an admin. The console with a token | No difference but scores, and no leak. A check's receipt does show which of its citations are withheld, as for seals |
| `--audit-reads`, with 14 kills and four spells in which a limit on file size stopped the log | All 5,642 answered reads were logged. No disk was really full |
| A proxy keeps batches, and passes them on after a correction, a patch, a release or a lift | Nothing undone, and no wrong report. **`import` and `patch` send no copy of a late batch,** though the changelog said so. Import waits until it is searchable, which is exempt. `encode` copied after 0.4 s |
| `patch` beside seven kinds of change. `import` of a file, of a pipe and after a kill, beside corrections | Every correction stayed |
| `encode` after a restore with 550 stale vectors of 1,100, three kills and patches. A lost bookmark, and withheld corrections | Every vector was of its text |
| Sessions and deletes for 70 s, with one shard or voter at a time paused in bursts | 11,334 searches: none went back, and no delete returned |
| 49 PDF files, of which 39 hide a name | Two stored it, and Poppler shows both. A red `FILED` across the text fails its file |
| 37 Word files, of which 32 try to hide a name | **14 stored a name that LibreOffice does not show.** Eleven no longer do |

Lines in a fixed row had been counted without margins, indents, tabs, spacing or a typewriter's wide letters, and nothing looked at a table's indent or the page's width.
With those, the same 1,641 of 2,050 public Word files load as before. Still stored are text under a shaded frame, text left of its cell, and text that a table's style darkens. So are two that can barely be read: black on dark blue, and a subscript of 2.5 points.

One false alarm: a correction that changes only fields is a patch, so its old vectors rightly pass.

## Not done

The last [outside check](outside-check-of-0.6.0.md) and [seeds](seeds-of-0.6.0.md) have their own entries. The demo ran from a fresh clone, a package and a git URL.

- 1,000 seeds of `stories` and of `rules` on one build; the tests on two cores.
- CI beside 32 busy loops. It passed once beside other work, at a load of up to 750.
- The migration of a shard of ten million, and a comparison with Qdrant.
- A second reader for the split's emptied child. A tester for the last fixes to the audit log of deletes, and to endless merges.
- Fair shares on quiet cores: beside dear searches, a light key was refused 17 times of 71 in one run.
- On real processes: the 413 for a large batch of new words, which ended one shard in two runs before it, and the disk's smaller reserve at the full rate.
- The cost of the fence and of import's tree, on a quiet machine.

## Leads

[Earlier ones](leads-of-0.5.0.md), and [those that have been followed](leads-of-0.6.0.md), have their own entries.

- `check_open_through`, in the gateway's holds, has the comparison that [gave a commit two sets of roles](outside-check-of-0.6.0.md). So a hold that is placed just as the cluster closes may be on a commit from the closure. That is from reading.
- A quick run of `rules` seeds ended once with no output at a load of 500, and passed when run again to see why. The test now prints how the program ended.
- A plain search doubled in cost after 900,000 redactions.
- At 40 partitions, shards' fetching took 1.5-2.3 times as long as 0.5.0's, on a crowded machine.
- A child that is refilled from its parent after a second recovery inherits the lifts of its own old basis. That is from reading.
- With a flood, the cluster answered fewer searches in all than before fair shares, in three of four pairs on a busy machine.
- On tmpfs, the audit log's `fallocate` at each sync took 15% of a gateway.
- The dense stage's recall for made-up details is 0.954 at the highest tolerance that an audit allows.
- A released filing keeps 1.9 kB of memory for good, against 1.1 while it is withheld.
- One note of 0.5.0 in 2,048 passes for a trace, and withholds its filing at the upgrade.
- A counted name took 36 ms in place of 16 once initials were read, in one run of development builds.
- Citations cost the keyword stage 0.96-1.13 of what they did in 0.5.0, and 1.3-1.4 at p99.

## What slowed the work

Nine builds on 32 cores reached a load of 700, and their compilers' caches filled the disk twice. A full run of the tests moved at 14 a minute until it was given priority and its data was put in memory.
Files passed from one editor to the next under a lock. Two large changes held about 100 files each for an hour, and were landed by another hand before their tests passed. Smaller steps would have left time for testers.

Later, the unoptimized program cut a rebuild of the cluster tests from many minutes to 39 s. Cargo gives tokio other features for each set of `-p` options, so changing that set rebuilds the whole workspace.
