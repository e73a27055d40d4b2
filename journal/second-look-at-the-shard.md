# A second look at the gaps, redactions and hidden rows' counts

A tester, which is a model, read these changes and ran real nodes against brute force.

| Tried | Result |
| --- | --- |
| Watermarks added and retired under edits, redactions, holds, joined old commits, killed shards and `same_revision` | `missing_since` equalled a model's in over 1,200 checks before the fix below, and 1,700 after |
| The same on a cluster made by 0.6.0, at level 7 and through its upgrade | Equal. Edits count only from level 8, as documented |
| Scores behind walls of 2%, 30%, 50% and 90%, with 900 of 15,000 filings withheld, under writes, redactions, releases and merges, also at old commits. Queries had roots, accents and long words | About 3,000 answers were within 0.001% of brute force |
| Hits in all of those | No redacted, withheld or walled revision showed |

**Found and mended:** [retiring the last watermark stalled searches](bugs/retired-watermark-stalls-searches.md), and so did a read of a hold from before the watermarks.

| Changed test | Verdict |
| --- | --- |
| The gaps' two property tests | Weaker, since a quarter of the histories skipped views. All the original histories are whole again, and half as many more drop the edits' gaps |
| `parked_threads_give_up_their_free_memory_only_when_they_are_many` | Stricter: it only gained an assertion |
| The unit test of the reads' pass over the table | Replaced with that pass, by tests that a read with no time to spare gets its leads |

**Not tried:** nodes of both releases together, ten million documents, and a real index that is behind on over 65,536 documents. The scheduler's change was only read.
