# Four places compared two clusters' clocks

## Found by
A review of the fixes to receipts. Each then showed on real processes, with one cluster's log nodes 10 minutes off, and not with right clocks.

| Case | How it showed | Result |
| --- | --- | --- |
| A restored rule's date is ahead | A recovery lost its lift, and did not put it in doubt. It sealed a public filing before anyone had confirmed it | Fixed |
| A seal by filter is repeated from the audit log | An inherited receipt from a faster clock showed a covered revision. It takes a correction under the same revision, since the loss withholds the others | Fixed |
| A seal by filter is imported | The new cluster's own, earlier receipt showed a covered revision that had expired, if its clock was ahead | Open |
| A later loss concerns an inherited receipt | From a slower clock, it showed a revision whose seal was lost, unless the seal was repeated as the runbook says. From a faster one, it withheld an edited public hit | [Fixed](loss-misjudges-inherited-receipt.md) |

## Cause
Each compared a time of one cluster with a time of the other.

## Fix
A restore dates a rule no later than its own commit. The audit log's text of a past seal ends with its commit's number, and a repeat binds by that too,
though no further than the cluster's newest commit.

## Test
`state::tests::a_recovery_doubts_a_restored_rule_from_a_clock_that_was_ahead`, `seal_transfer::tests`, and
`backup::receipts::an_audited_seal_has_the_commit_that_clients_see_and_binds_no_later_receipt_of_another_cluster`.

## Cost
Earlier versions refuse the new audit text. Saving past seals passes one barrier.

## Still open
The test is `imported_seal_misses_faster_clock.py`. The cluster sees just what it would with right clocks and the events in the other order.
So any fix must withhold in that history too. An import could bind every receipt so far. With right clocks, a rule that was lifted years ago would then withhold today's public hits, once they are edited.
