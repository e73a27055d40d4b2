# A dense search missed nearly all its neighbours when the nearest cells had nothing eligible

## Found by
A model that tested the engine on real processes.

## How it showed
With four well-separated groups of vectors, a query from one and a filter for another had a recall@100 of 0.02. A mass seal did the same.

## Cause
A search stopped once its cells no longer yielded. Cells with no eligible row never yield, and eligible strays had filled the list.
The audit's filters were all independent of direction, and it supposed that no search stops before it has found a third of its best 384 rows.

## Fix
Codebook version 7 records how far rows' scores scatter from their centres'. A search also goes on until its last leader is two such deviations above every centre
that is left, or five if all leaders are strays. That uses only the query, the codebook and the leaders, so partitions still agree. Commits under version 6 answer as before.

The audit has two filters that follow the vectors, and takes leaders that it can't see for strays.

Counting only the cells that have eligible rows was rejected: it needs a test of rows that a search now skips, and a few eligible rows among the near cells would defeat it.

## Test
`groups.rs` in the vector tests, at 64 and 384 dimensions, and `a_trial_sees_searches_stop_at_cells_that_a_filter_has_emptied`.
On real processes, with 150,000 to 300,000 filings in one to three partitions, mean recall was at least 0.999 under a filter, required words, a mass seal and a lagging token index, at both widths.

## Cost
An upgraded cluster trains once more and moves its dense rows. Until that begins, searches follow the old rule.

On a busy machine, with the `recall` example and no table of cells:

| Vectors | Change |
| --- | --- |
| `standard`, 1.1 million rows | Recall is within 0.001 down to a filter of 0.5%, so searches stop where they did |
| `offset`, where all share a large component | About twice the time without a filter. Recall rises from 0.980-0.995 to 0.998 |
| `lengths` | Up to 2.5 times the time without a filter, at the same recall |
| The searches that were wrong | 1 to 5 times the time |

Three deviations in place of two made ordinary searches scan more, and were not needed for recall.
