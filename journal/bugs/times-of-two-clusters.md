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

## Still open: an imported seal and a clock that is ahead
The test is `imported_seal_misses_faster_clock.py`. No fix can be right for every input. Take these two histories:

| | The new cluster's clock | Order of events | The receipt must |
| --- | --- | --- | --- |
| 1 | 10 minutes ahead | A filing enters the docket, is cited and moves on. A minute later the old cluster seals the docket. Export, import | Withhold it |
| 2 | Right | The old cluster seals the docket. Nine minutes later a filing enters it, is cited and moves on. Export, import | Show it |

The old cluster has no delete for the filing in either, so the exports are the same. The new cluster gets the same requests at the same times by its clock.

### The attempt
An import gave each seal the cluster's newest commit, so that it bound every receipt so far and compared no clocks. That took one line, and the script passed.
But on real processes with right clocks and no fault, history 2 then withheld a hit that the old cluster's own receipt showed. That can't be undone, and it reaches back without limit:
one import of a rule that was lifted years ago would withhold every edited filing of its docket that the cluster has cited since. On a restored cluster it would also
bring back [the lift that withheld later receipts](lift-withholds-later-receipts-of-the-old-cluster.md). The bug needs a wrong clock, and reaches only as far as that is wrong. So the change was not kept.

On paper, an export could give each seal's age, and the import count back from its own clock. History 2 would then go wrong only for as long after the seal as the file was on its way.
That needs a new version of the file, and still fails if a clock is set between the receipt and the import.
