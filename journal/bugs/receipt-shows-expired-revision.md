# A receipt showed a revision that a seal by filter was meant to cover

## Found by
An independent test of the known issues.

## How it showed
A cited revision was in a docket, and had expired since its filing moved. After `seal --where … --through 1` the receipt still showed
its snippet. Under a rule it was withheld, and after `seals lift` it was back. Each happened in 3 runs of 3.

## Cause
A seal by filter deletes the revisions that it can list. Only a standing rule was tested against a receipt's own fields.

## Fix
The keyword sequencer keeps each seal by filter, and each swept rule that is lifted, with its last revision and the time it ended.
A receipt from before that time withholds what matches. Backups carry these records.

## Test
`backup::receipts::a_seal_by_filter_withholds_a_cited_revision_that_had_expired`, and `hashed_filter`'s comparison with the plain filter.

## Cost
A new call, and two more commits for each such seal or lift. About 45 bytes for each are kept for ever, up to 32 MiB.

## What failed
Keeping the filters themselves would have left a sealed name on the log nodes after an erasure, so their values are hashed.
Keeping every lifted rule would have let one mistaken rule, lifted at once, blank a whole court's receipts for ever.

An independent test of the fix found that `seal --where --through` gave up before withholding if no filing matched. It withholds first now.
