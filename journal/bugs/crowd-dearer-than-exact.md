# A dense search among near-duplicates cost three exact scans, and with a phrase took seconds

## Found by
A tester, which is a model, after the benchmark's Dump had shed a quarter of its searches. The phrase showed when the store's benchmark first timed aimed searches by kind.

## How it showed
Aimed at 300,000 near-duplicates, a search took 110 ms, and 37 with `exact`. In a partition of 4 million with 150,000 that the token index lacked, the mean for a phrase was a second, and the worst 7.

## Cause
Sketches, cards and coarse planes err by more than a crowd's rows differ, so every row took the path that is meant for hundreds. Rows that another index lacks were judged under their entries' locks by every search.

A phrase with 160,000 matches seemed common enough for a scan to meet soon. All lay in the crowd, and none was eligible, so the search tested every row of the index. It had "listed" its matches from copies that know nothing of words, and never listed again.

## Fix
Crowds are [sifted in bulk](../dense-crowds.md). A scan for words counts what its tests find, and goes on to list the matches.

## Test
In the store: `near_duplicates_are_sifted_in_bulk_and_give_the_same_lists`, which had 40,510 rows handled one by one without the fix, and allows 10,000, and `a_phrase_that_only_a_far_crowd_has_does_not_have_every_row_tested`, which was seen to fail too.

## Cost
Up to 2.5 MB for each way in which documents are missing, at 10 million. A write reads one more word of that while its document is missing from an index. No answer changed.
