# What a restore copied from the old cluster escaped a later seal, or met a lifted rule

## Found by
An independent test of the fixes to restores.

## How it showed
`restore --seals-from` was killed. A filing in it left its docket on the old cluster, and that docket was sealed. The second run copied the filing's new revision.

- If that revision was then replaced and its docket sealed, the new cluster showed it after a `--through` seal, and lost the filing's vectors after a rule.
- If it matched a rule that had been lifted while the run checked the backup's files, the new cluster sealed the public filing.

## Cause
A copy is newer than the seals that the restore has read. A second run copied at its start, hours before its last seals, and those were tested against the backup's puts alone.

## Fix
| Change | What it covers |
| --- | --- |
| A cluster that has filings gets its new rules, and so its copies, only after the last seals | Both cases |
| Where a backup's put is covered, the restore tests what the cluster holds in its place | A copy that a killed run had made |
| After any copy the seals are read again | A seal that comes while the restore copies |
| Nothing is copied that matches a rule which the old cluster no longer has. The seals are read again first | A lift in the last step, also of a first run |

What stands in a backup's put's place may be a writer's, and public. So it is never deleted, and is replaced only [as described below](#the-fix-replaced-a-writers-correction).

## Test
In `backup::meanwhile`: `a_second_run_keeps_no_copy_that_is_sealed_while_it_runs`, `what_a_second_run_copies_meets_no_rule_that_was_lifted_while_it_checked_the_backup`,
`a_copy_that_is_sealed_before_the_restore_ends_is_replaced_in_its_turn` and `a_copy_meets_no_rule_that_was_lifted_after_the_last_seals_were_read`.

## Cost
A restore that has copied a filing reads the keyword files once more, and each copy asks the old cluster for its rules. Until a second run ends, a `read` or a `list` gives what the first run
had restored under a later rule, as it did between the runs. Searches are closed.

## What failed
Copying only at the end was the first plan. It leaves the same two faults in the last step, which reads every keyword file, and in a run that is killed there.

A run without `--seals-from` has nothing to put in a copy's place. If it follows one that was killed after copying, a later `--through` seal must be repeated, as for any seal that such a restore may lack.

## The fix replaced a writer's correction
An independent test of the fix found two new faults and two holes.

| Fault | Cause | Fix | Test in `backup::meanwhile` |
| --- | --- | --- | --- |
| A writer's correction in the new cluster was replaced with the old cluster's content of that revision | Whatever a seal matched was taken for a copy, though a past seal matches later puts too | A run remembers its copies. Only those and the backup's puts, text included, give way to the same revision | `a_writers_correction_that_a_past_seal_matches_is_not_replaced` |
| The restore did not end while the old cluster kept editing a filing under a lifted rule | Each copy matched that past seal again | A seal that had ended before a copy was made does not cover it | `a_restore_does_not_chase_a_filing_that_is_edited_after_its_rule_was_lifted` |
| A sealed copy kept its text, if the old cluster had filed other text with the same revision and fields | Texts were not compared | They are | `a_copy_that_is_sealed_and_reworded_under_its_revision_is_replaced_or_stops_the_restore` |
| A killed run's copy escapes a later `--through` seal, if the rule that caused it was lifted before its sweep ended | Copies are looked for only where a seal matches the backup's put | Open | `a_second_run_finds_a_copy_whose_rule_was_lifted_before_its_sweep`, expected to fail |

A second run can't tell the first run's copy from a writer's put. Where that would decide, it stops and names the filing. So does any run that finds other text under the backup's revision and fields,
which the old cluster may have had and sealed. A copy of the same revision also has the log's guard against overtaking, so a writer that comes between the look and the copy wins.
That refusal at first ended the restore, as an independent test showed. It now looks again. `a_writer_that_comes_just_before_a_copy_does_not_stop_the_restore` races for that moment, and failed 2 of 3 runs without the fix.

This costs the memory of a run's copies, and a step by hand in those cases.

Looking under the unswept past seals too was built for the open hole, and changed nothing: a rule that is lifted before its sweep leaves no record at all. The filters of past seals are hashed, so the
new cluster can't be asked for their matches. That leaves reading every filing in it, or storing a list of the copies, and neither was built.
