# An erasure removes a veiled row and leaves the veil

## The problem

An erasure got rid of a veiled row by deleting its revision. A delete seals more than the veil did, and that showed in two ways.

- **Receipts withheld public revisions.** A restore's veil spares the filing's earlier revisions, and the delete took them. A cluster test had this as an expected failure.
- **A correction was lost.** It needed a higher revision, and one that kept its revision was dropped. Its writer was told from a list of the last 100,000 converted filings.
  A unit test confirmed that the list forgets, and the gateway had no other source, so a writer that did not wait for `searchable` then got a plain 200.

Both have one cause: the erasure changed what was sealed.

## Options

| Option | Outcome |
| --- | --- |
| A delete with a lower bound | Rejected on paper. It mends the receipts and still drops the correction. Tombstones, backups, seals files and handovers would all need the bound |
| A longer list, or a look-up for every put | The correction is still lost, only loudly |
| A blank row in the veiled one's place | Rejected on paper. It counts in the statistics, and a veil's verdict can rest on the fields that it no longer has |
| A removal in the commit record, like a delete | It works, but changes the formats of records and of Raft's log. A removal need not be noted ahead, since the veil hides the row already |
| **A removal as a directive, which names the put** | Chosen. It is applied in order with the puts, so every replica can test whether the index still holds that one |

The earlier entry had passed over this design because the vectors' removals race the correction. They do, but the text can no longer be lost, and a filing that lacks
its vectors is something that the cluster already measures and lists. So reservations went too, and no write waits for an erasure.

## What the first version got wrong

- **A late put won.** With the row gone the index held nothing, so a revision that had lost to it was stored and, under a sparing veil, shown. Removals are therefore kept for good as a floor.
  A vector with stamp 0 passes it, or `only_if_newer` could never bring back a correction's vectors.
- **A waiver grew.** A veil that comes after a waiver ends it for that filing, which the store saw from the veiled row. It now sees it from the removal too.

The first was found on paper, and the second by reading the waiver's rule and then by a test.

## What no design can do

In one history a veiled filing stays sealed, and in the other its text alone is corrected a day after the erasure. Up to the erasure the cluster has had the same inputs. The first needs the
vectors gone from every file, and the second needs them kept. So a correction that follows an erasure must bring its vectors.

## Cost

The filing's entry used to be freed after the erasure, and now stays, like that of any veil without a row. Filings that an earlier release converted stay deleted: their tombstones look like an operator's.

## Tests

The store's random histories and the test of every view's gaps now have removals. The simulation's oracle no longer lets an erasure hide any text or any receipt's hit, only vectors.
