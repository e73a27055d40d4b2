# A late copy of an old revision sealed its filing for ever

## Found by
An independent review of the code, and apart from it an independent test of the operator's runbooks.

## How it showed
Revision 1 is in docket X and revision 2 in docket Y, and a rule seals X. Revision 2 is deleted for a redaction, and the writer
repeats revision 1. Revision 3 was then acknowledged and never shown, in 3 runs of 3. Moving to more partitions did the same,
since the writers deliver old revisions onto restored tombstones.

## Cause
The gateway compared a matching put only with what the keyword index held. A deleted filing holds nothing, so any copy passed
for its newest revision. The sweep and the restore each had another version of this decision.

## Fix
`tidemark_core::sealing` decides for all three. A seal is for ever only if the matching revision is above all others that are
known: the one held, the highest that any index has deleted, and the batch's other puts and deletes.

## Test
`seal_rules::only_a_filings_newest_revision_seals_it_for_ever`. Without the fix it loses four filings of five.

## Cost
A matching put at the very revision that is held now seals only that revision, as it can't be told from a late copy.
The look-up waits for the other indexes' deletes, as a search does.

## What failed
The keyword index's own tombstone looked sufficient, but a seal is in force once any one index has it. The test has that case.
