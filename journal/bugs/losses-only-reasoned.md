# Five losses that were reasoned from the code

A review of the code found them. None was ever seen on real processes, so each test checks the guard and not a loss.

| Case | Finding | Test |
| --- | --- | --- |
| With five voters, an address moves to another machine | Real. A candidate could count the old machine's vote just before another voter's reply told it of the new one, so two leaders could share a term. A voter now refuses a candidate whose claims are out of date. Entries were already covered: the new machine's floor is after all that its leader had counted, and a later leader's quorum shuts the earlier one out | `a_candidate_that_heeds_a_replaced_process_gets_no_vote` |
| openraft's `shutdown` does not wait for its worker | Real. It could go on applying, or install a snapshot, under a restarted Raft or after files were set aside. Raft now borrows the state machine, and nothing goes on until it is returned | `the_machine_is_returned_only_once_a_slow_snapshot_has_been_installed` |
| A failed sync of a folder | Real for a new folder, which existed at the next try and was never synced. It is now removed again. A file's replacement is retried whole, with a new name to sync. A segment's removal that did not last leaves a gap, which reads as damage and is refilled | `a_new_folder_is_not_trusted_until_a_sync_of_its_name_succeeds` |
| `or_default` took any error for an absent field | It needed a program that changed a type under one format number, since each value has a checksum. Now only the end of the input counts as absent. A put's fields always parse, since the gateway has just written them as JSON | `an_absent_field_has_its_default_but_one_that_makes_no_sense_is_an_error` |
| An unreadable batch counted as held | [Already fixed](unreadable-sector.md) | |

## Cost
A candidate that has not heard of a voter's restart loses one trial vote.

## What failed
The first case could not be staged in the simulated cluster. The trial vote tells the candidate first, so the address must move between it and the real vote.
