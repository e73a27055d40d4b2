# Sealing an earlier revision of a waived filing ended its waiver

## Found by
An independent check of a record of clients' requests.

## How it showed
A scan was waived at revision 5, and revision 1 was then sealed. Searches with a limit were refused again, though nothing new was missing.

## Cause
Any rise of the sealed revision ended a waiver, because a seal can be what makes a filing missing: the index had revision 1, and the others had 5
since before the waiver. Once that index's dead version is forgotten, the two cases look alike.

## Fix
A tombstone says whether its index had never held the filing. If so, a seal took nothing from that index, and only the time decides.

## Test
`sealing_an_earlier_revision_ends_a_waiver_only_if_it_may_have_made_the_document_missing`, with both cases, across expiry, compaction and restarts.

## Cost
Segments have format version 3. The mark is the top bit of a tombstone's revision. It is clear in older files, where it claims nothing, so they need no rewriting.

## What failed
A rule with no new mark works only while the delete stays out of the lacking index, and `tidemark seal` sends it to all three.

A filing that the index once held still loses its waiver at any further seal. To do better, a tombstone would need the last revision held, and the tombstones from
before the waiver would have to be kept. It only overstates, and a new waiver ends it. `seal_ends_waiver_of_once_held.py` shows it.

An independent test of this fix found that it made staleness too low. After 70 edits, or an upgrade from 0.2.0, a waiver outlived a seal that left only later revisions.
The rule rested on `since`, which joined arrivals make too early. Now an index must still hold an unsealed version whose own time, which is exact, is within the waiver.
So a filing that was edited since loses its waiver at any further seal, as it did before.
The test is `a_waiver_ends_with_the_seal_of_all_that_it_covered_however_many_edits_followed`.
