# Listing what is new

## The problem

An alert that polls on a date field loses filings. In a trial, one whose token vectors came a poll late was never
reported: its date was already behind the poll by the time that it became eligible. The alert must also work for commits
that expired long ago, so it cannot compare two views.

## The rule

A filing is new since `S` if some index holds a put of it that a writer made after that index's commit in `S`. If an eligible filing
is not new, all three indexes held the same puts at `S`. Seals only grow, so it was eligible at `S`, with the same text
and fields. By induction, some search of the chain has listed every filing that is a match now, at the puts that it has now.

Rows already carry their births, so this would have been free but for one thing. A codebook move or a resplit puts a row again,
under a new birth. Every training would have reported the whole corpus.

| Way to tell a writer's put from a move | Verdict |
| --- | --- |
| The put's stamp | Misses filings. A stamp says when a write was first sent, and it can land much later |
| The version's arrival time | Misses corrections, which keep it. It also needs the time of an expired commit |
| One bit, "moved" | Misses a row that is written and then moved between two searches |
| The writer's commit in the document table | Exact. But nearly every dense row is moved at some time, and 2-4 more bytes in a 33-byte line would send more entries to the heap. Not built |
| The writer's commit as a column of the segment | Chosen. It is paged, only moves, merges and `since` read it, and only segments with moved rows have it. It takes the bits of their range of commits: 3 bytes a row for 16 million commits |

## Other histories

Commit numbers jump at a restore, at a forced recovery, and when the log restarts as a whole. Mapping a number that was
stepped over to the commit before the step looked right, and is not. The lost history may have taken a larger step than ours. Our
*next* step can then pass its numbers, and everything between our two steps would be missed. So any number that is not one of
our own commits lists every match, with a warning. A search with `since` passes one more barrier first, to know the steps.

## What a hit can't say

An edit that reaches the three indexes in three different searches is listed three times. Listing only for the keyword
index's puts and for changes of eligibility would need to know whether the filing was eligible at `S`, and the table has
forgotten that. A client can compare `revisions.keyword`.

## Tests

- The store's random histories, which have moves, veils, erasures, merges and restarts, compare every count with a model at two
  random `since` values. They also check the argument above: each match that is not listed was a match at `since`.
- `sim/since.rs` follows a chain through lagging fleets, edits, seals, a codebook's training, kills and a pause longer than the retention.
  The suite runs seed 1. With `SINCE_SEED` from 2 to 21, all 20 chains equalled the model too.
