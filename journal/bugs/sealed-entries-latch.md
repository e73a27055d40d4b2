# One sealed crowd made every dense search dearer

## Found by
A model that profiled a shard's steady state.

## How it showed
After one index had lagged, `is_sealed` and `drop_sealed` took 8-9% of search CPU, and still did minutes later.

## Cause
Once any segment had a set of sealed documents, every search read the record of every entry that passed its sketch, to look it up there. Otherwise only the best entries' records are read.

## Fix
An entry is looked up only if it survives its card, when its record has been read anyway. A sealed crowd's cells are [left to the segments](../dense-crowds.md), which have its rows side by side.

## Test
`a_sealed_crowd_elsewhere_has_a_search_ask_only_about_the_rows_that_it_would_find`, in the vector crate. Without the fix it failed, with 44,504 look-ups for 5,342 rows.

## Cost
None was seen. A search that aims at a sealed crowd costs about what it did.
