# Seals by filter are a set of facts

## The problem
Of the 43 known issues of 0.3.0, fourteen came from seals by filter, and each patch had left a narrower case behind. They had three causes.

- **A filter could act only by a delete.** A delete takes a revision from all three indexes, so it also took a correction that kept the
  revision or the vectors. The cluster guessed when a delete was safe: by watermarks, by an admin's `--caught-up`, and by waiting 90 s for revisions to expire.
- **Seals had no identity.** All the seals with one filter shared one record, which kept the latest of their times. A lift could not travel,
  repeating an audit log moved the record, and two clusters' clocks were compared.
- **Nothing owned the decision.** The write path, receipts, restores and handovers each had their own test. A `--through` seal existed only in
  the command, which had to survive six steps.

## The design
A cluster keeps four sets, which only grow: deletes, veils, orders, and the ends of orders. Moving seals is a union.
[`crates/base/seals`](../crates/base/seals/src/lib.rs) has no I/O and gives every verdict. Its stories run in 10 ms.

A **veil** has a filing's key, the version that matched, and hashes of the values that matched. It hides the lower versions, and any
of its own revision that have those values. It travels in commit records, as a delete does, so it binds lagging replicas too.

The options were compared in a small executable model, on 23 stories of bugs and 4,000 random histories. The model had no lag, cursors or migration.

| Option | Result |
| --- | --- |
| A sketch of 0.3.0 | Fails 70 histories |
| Stamps and orders, with deletes alone | Closes 11 stories, and fails 51 histories |
| **Stamps, orders and veils** | Closes 16 stories, and fails 2 histories. Both are a replay under an ended order, for which the cluster now stays closed |
| Judging each revision by its own fields | A filing that enters a sealed docket stays visible in holds, receipts and backups |
| Keeping every replaced revision's fields | Closes more, at an estimated 18-39 TB a year for each copy, and keeps a corrected name for ever |
| Only veiling new arrivals under `--forever` | A filing is shown as soon as an edit drops its docket |
| Placeholders that can be withdrawn | Built earlier, and [undone after eleven faults](bugs/rule-seals-what-a-correction-uses.md) |

## Where the code departs from the model

**A restore's veil spares earlier revisions.** A backup may have a matching revision that was replaced and had expired before the seal. The model veiled it
with all below it, so receipts lost hits that the old cluster still showed. That looked like a case of limit C, and it is not. If the old cluster's sweep had
found the row, that sweep's own veil would be restored too. So the restore need only hide the one row.

**A put that has already lost leaves no veil.** The model veiled every matching put. A late duplicate would then withhold the filing's earlier
revisions from receipts, which 0.3.0 had fixed.

**An end binds up to the end of its sweep, and not up to its lift.** While a swept rule stands, no match is shown, so nothing in between needs binding. This one
number replaced two special cases: a lift that is repeated after a forced recovery, and the lift of a restored rule while the old cluster still gives receipts.

**A receipt's hit is cleared by a later match only if no sweep passed over the cited row.** In the model, a filing that left the docket before a seal and returned
after it would have shown its old revision again. Our first version still cleared hits under `/v1/receipts/withhold`, and an existing test caught it showing a redacted revision.

**A `--through` order tests puts while it stands.** Otherwise a put could land between the sweep's listing and the order's end, and be shown by searches but withheld from receipts.

**One guess remains.** While watermarks say that writers are behind a restore, recovery or import, a rule made here veils too. A wrong guess now hides the filing
all the same, and errs only in showing a later revision that matches no rule.

## Who sweeps
| Option | Why not |
| --- | --- |
| The keyword leader | It has no fan-out to the shards, and no audit log |
| A lease, or a cursor, in the log | Each page would change the orders, and every gateway would fetch them again |
| Every gateway, after a fixed time | A seal of a million filings would be swept once by each gateway |

The request that places an order sweeps it. Every 3 s each gateway looks at the first filing that the oldest unswept order has yet to seal, and takes over if that
has not changed. Two sweeps at once only repeat deletes.

## What no design can do
Each proof gives two histories in which a cluster gets the same inputs, and which need opposite answers. A, on puts without stamps, is
in the stories too.

**B. A rule, a matching revision 1, and then a public revision 2.** In one history this is live. The filing was in the docket while the court's order stood, and
an edit must not reveal it. In the other, both revisions are years older than the rule, and a writer delivers them again. The filing had left the docket
before the order, and must be shown. A put carries no time of its own. So it counts as live under a rule that was made here, and as replayed under any other.

The same holds for a matching put under an order that has ended. It is a new filing, which is public, or a revision that left the docket before the order, which is
sealed. If no watermark says that its writer is behind, the inputs are the same when a search comes, and it counts as new. [Where one does](bugs/history-shown-under-an-ended-seal.md), the cluster closes.

**C. Public revision 1, matching revision 2, and public revision 3, under a rule.** If this is live, revision 1 has the text that was sealed, and must be hidden in holds,
receipts and backups from when revision 2 arrives. If it is a replay, receipts should go on showing revision 1. Revision 3 comes in both, so waiting does not help. Revision 1 stays hidden.

**D. Under one revision: public, matching, and public again.** The third put is a correction of a wrong docket, and must be shown. Or it is the first put
delivered again with a new stamp, and must not be. The bytes are the same. The highest stamp decides.

A restore meets the mirror image: "matching, public, matching" under one revision, where the backup has the first put and an order that ended later covers it. The third put
is a return to the docket after the order, which the old cluster showed. Or it is a late copy of a put from before the order, which a restore must not show. With `--seals-from` the restore asks
the old cluster. Without it both histories give the same backup and the same puts, and the veil hides the third. A writer that sends only the latest put, and then a current watermark,
could be believed. But the veil must be in place before any put comes, and is never withdrawn, so that would mean giving up the veil and showing every late copy.

**E. Two clusters that are not linked.** One ends an order, and the other gets a matching filing, gives a receipt, or places a hold. Which came first decides
whether the match is public. No message passed between them, and their clocks may differ by any amount, so both orders of events leave the same two logs. An ended
order therefore seals what its own cluster had, and a lift acts from its import. A receipt in doubt withholds its hit, unless searches show the filing and it still matches.
That exception has the opposite risk: if the cited revision was redacted and only the other cluster has the delete, the receipt shows it until the seals are imported.
