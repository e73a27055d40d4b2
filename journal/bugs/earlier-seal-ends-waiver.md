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

An independent test of this fix found that it made staleness too low. After 70 edits, or an upgrade from 0.2.0, a waiver outlived a seal that left only later revisions.
The rule rested on `since`, which joined arrivals make too early. It now rests on [a time that is never too early](waiver-after-far-seal.md).
The test is `a_waiver_ends_with_the_seal_of_all_that_it_covered_however_many_edits_followed`.

## A filing that the index once held
At first it still lost its waiver at any further seal. From version 4 the mark says that the index held nothing just before the delete, and the last tombstone without it
is never dropped. A waiver outlasts a seal if all the index's tombstones since have the mark. That costs 31 bytes for a filing that is sealed again while an index lacks it.

One case was left, which only overstated. If a revision was deleted in other indexes alone before the waiver, and in this one only after, a further seal ended the waiver. Telling
that apart would need the other indexes' old tombstones too. So the gateway now removes the case: before it grants a waiver, it gives the index those deletes, as an erasure would.
A waiver therefore needs the shards, which it did not before. The test is `staleness::a_waiver_outlasts_edits_and_seals_of_lower_revisions`.

Marking a delete whenever another index has already sealed what it removes needs no new format, but makes staleness too low. `tidemark seal` sends its delete to all three, so
the lacking index would often get the mark for the very seal that made the filing missing, after the waiver. The tombstone would have to keep the revision that was held.
