# The benchmark faulted right answers

## Found by
The long runs of 0.6.0, and a tester (a model) who traced a recall of 0.67 among near-duplicates.

## How it showed
No run on real text counted. Plain words such as `u s c title vii` were [read as a citation](../six-flags.md), and the empty answer was called a short list.
Among near-duplicates, recall was 0.67 although the search and `exact` gave the same hits. And a sample of 60 hits had a top-ten overlap of 0.87, from one search whose token scores were within rounding of each other.

## Cause
The workload did not ask whether its plain words were plain. The checker compared ids, where a thousand documents can score within 0.00001 and rows have 16 bits. Nothing said how large a sample must be.

## Fix
- Plain words that have a citation are sent with `"syntax": "plain"`. They are the same words, so the workload is no easier.
- A hit may stand in for one true hit whose exact score is within rounding of its own. The bounds are 0.00002 for a dense score, which is about three times the worst seen, and 0.001 for each token vector of the query. The promised bound of 0.02 would have excused real misses.
- On a page, the stand-in must be an exact candidate or tie with the last dense one, and equal token scores must still be in key order.
- A run counts only if its top ten was judged on 1,000 hits. `--checks` is 150 by default, to reach that.

## Tests
`plain_words_are_never_sent_as_a_citation` and `tests/bugs/fixed/bench_flags_plain_citation.py`, which was expected to fail before. `verify::ties` has the rule.
The planted faults are in `a_hit_that_does_not_tie_with_the_one_it_replaces_is_a_miss`.

## Cost
The load generator parses each search of plain words. The report's brute force has half as many searches again.
