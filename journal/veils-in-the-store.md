# Veils in the store

## The problem

A veil has to bind every read at once, on a replica that may be minutes behind, and give the same answer on every replica.
[An earlier attempt](bugs/rule-seals-what-a-correction-uses.md) hid filings by puts, and failed on just these points. Deletes already meet them, so veils
travel the same way. Three things set a veil apart from a delete:

1. What it covers can depend on a row's fields, which the document table does not have.
2. It hides vectors only until a public text arrives. Gaps and the cache of sealed rows rested on hidden rows never coming back.
3. It ends no row, so nothing makes its content garbage.

## Fields

| Option | Outcome |
| --- | --- |
| Test the fields in each read | Rejected on paper. Gaps are made when an event is noted, so they need the verdict then |
| Keep hashes of the fields in each entry | Rejected on paper. A veil may name any value, and an entry has 33 bytes for all its versions |
| Take a row with the veil's own version as covered, without reading it | Wrong. An imported veil has stamp 0, and so has every row of an old backup, corrected or not |
| Judge a put when it is decided | Not enough. A veil can be noted while the put is between deciding and publishing, where neither would see the other |
| **Judge when the veil is noted and when the row is published, under one lock** | Chosen. Publishing tests one bit for each keyword row |

## Gaps

The rules for deletes add only the gaps that an event is known to make. For veiled documents we go through all the times that any view could find, and close
each by the first event that surely ends it. The first version skipped the other indexes after a vector's put. A test of every view of short histories showed the
fault at its 63rd history: the put closed a gap, since the newest view had a public text, but a view from before that text still hid the new vector.

Going through every time after every event mended that, but one filing with 500 veils and 500 vectors, none of them expired, then did not finish in several minutes. Now a gap that ends is
closed by the last event of every kind, and a vector adds only its new times. With 2,000 of each, all the commits take 2357 ms of CPU.

A filing that comes back is dated by its public text. Otherwise a waiver of the sealed draft would cover its successor. A put therefore begins a new run of arrivals
if the version that it replaces is plainly veiled. That test uses versions alone, since the verdict on fields may not be in yet when the next put is decided.

## The cache of sealed rows

Leaving veiled vectors out of it would have each search weed a sealed docket anew. They are cached, and a set that has any is dropped when a veiled filing gets a new text.

One store had 400,000 short filings, of which 300,000 were then sealed. These are CPU times from one run in the test profile, on a busy machine, before the change to gaps above.

| Sealed by | Applying the seals | A search |
| --- | --- | --- |
| Nothing | | 19.6 ms |
| Deletes in the token index | 1.6 s | 14.5 ms |
| Veils, each of which needs its row's fields | 3.0 s | 13.6 ms |

## Erasure

This section tells of the first design, which [removals](erasure-leaves-the-veil.md) have replaced.

An erasure deleted the revisions that veils still hid. At first a correction could land between the listing of those rows and their delete, and was deleted too.
In a simulation that sent 100 corrections across an erasure, all were acknowledged and 25 survived.

| Option | Outcome |
| --- | --- |
| A delete that shards apply only if there is no correction | Rejected on paper. Deletes are noted ahead of applying, so a lagging replica could not know the condition |
| A delete that the sequencer refuses if any batch came since the listing | It would never land under load |
| A third kind of record, which drops a row without sealing its revision | Not built. The vectors' drops would still race the correction, since they are in other logs |
| Look up every put, to tell its writer | It makes every write wait for the shards |
| **Reserve the filings in the keyword log, list again, and then delete** | Chosen. Gateways already test puts against a versioned copy of the orders. Only batches with a reserved filing wait |

A delete also covers earlier revisions, which a restore's veil must spare. Such a veil hides a row that the old cluster had replaced, and any other veiled filing may have been
corrected after the backup too. So the erasure waits for writers to deliver those puts again, after which these filings need no delete. It waits one interval at most, because removing sealed content matters more than showing a receipt's hit. The rest is a
known issue, and not a proven limit: a delete with a lower bound would mend it. We rejected marking such deletes in the sequencer alone. An operator's later delete of the same revision
leaves no trace in the store, so a receipt could have shown what that one sealed.

## Memory

A veil that a correction outlives can't be dropped, since the draft may be sent again with a higher stamp. Such veils are now packed behind the entry's versions, and the entry counts as plain.
These figures are for a million corrected filings in the test profile. The bytes include the files, and each time is the best of 20 on a busy machine, where searches with no veils took 46 and 73 ms.

| Entries | Bytes for each veil | A search |
| --- | --- | --- |
| Unpacked | 712 | 89 ms |
| Packed | 159 | 45 ms |

## Stamps

An entry had 4 spare bytes for a filing that was edited once, and three stamps need more. Two flags in each version's time now stand for the differences that are usually zero.
Such a filing still fits its 64 bytes. So does an unedited one whose stamps are 2^36 commits ahead of the store's count, as after a restore. An edited one then spills to the heap.
