# A second look at walls

A tester, a model that wrote none of them, read the fixes of walls, scores and receipts and tried them on separate processes.

## What held
- Ten holds over 600 filings, between moves, corrections, rules, releases and seals. Keyword scores matched an outside BM25, for a plain and a walled analyst. Six kinds of search kept their bits under every hold through expiry, the loss of either replica, a restart and a split, and the present ones through a restore into three partitions.
- A moved filing showed under a hold in no hit, total, facet, warning, citation, check, list or read.
- Twelve walls over 31 spellings hid the same in keyword, dense and listing searches and in receipts. On ten more, a wall hid just what a rule withheld.
- Hashes of empty, padded and 4 MB texts. Cursors and receipts between the gateways of 0.6.0 and this program.
- Ranked lists got 410, or went on whole, as filings crossed the wall either way.

## Found
- [A `like` receipt of 0.6.0 lost its hits](bugs/old-like-receipt-loses-its-hits.md) if its source had been redacted before it. Mended in part.
- [A hold lost vectors that name their text](bugs/hold-loses-named-vectors.md) to a correction. Mended.
- A sorted list with `collapse` can repeat or skip the group of a filing that crosses the wall between pages. It is open, with an expected failure in `walls::cursors`. A hash of the earlier pages would cost a pass over them for each page.

## The changed tests
| Change | Verdict |
| --- | --- |
| The test of unsigned sorted cursors was dropped | Level 7 still has them. It is back, on the stored cluster of 0.6.0 |
| The outside check excused every corrected document in a walled search of vectors | Too loose. Level 7 has its old rule again. From level 8 on, a third of the documents name their text, and must be scored just when the view has it |
| Its scores are judged against a range, and a move excuses a repeat or a withheld hit | Follows from the contract. The range is a point unless a sweep is in doubt |
| A whole release excuses earlier rules in receipts | Follows from the fix |
| A move must bind only after 30 s | Loose, but another gateway may pin older commits. `walls::cursors` tests it at once |
| It took `may_differ` for proof of level 8's scores | Too strict: a search that `upgrade finish` overtook had the warning and level 7's scores. Either will now do while the level rises |
| The twins, and tokens with a filter | As strict |

## Leads
- Vectors that are made again with no hash are hidden from walled callers even if their text was never corrected, and no warning says so. A walled correction's vectors look just the same until its text comes.
- While one index is nearly empty, each walled search of vectors visits every row that names a text, and the first hashes all their texts. It was not timed.
- A colleague's receipt has scores from statistics that count walled filings.
