# A hold made shards keep memory for every later filing

## Found by

An independent test of the store.

## How it showed

With one hold that kept no rows, and 10,100 filings at any time, a shard's memory grew by 160 bytes for each filing that came and went: 600 MB after 2.15 million.

## Cause

Each arrival leaves closed gaps, by which an older view finds what an index lacked. They were dropped only up to the oldest readable commit, holds included.

## Fix

A view reads no gap that is later than its own commits. So a held commit keeps only the gaps of up to 2 s after it. The store does not know which three commits make
a hold, and a search may mix any, so a held view whose commits are further apart goes through the table for the later gaps. Moves between codebooks no longer add gaps.
Superseded tombstones still stay from the oldest hold on: a cursor on it may carry the seals of any later commit.

## Test

`a_hold_keeps_the_gaps_of_its_own_time_and_none_for_later_filings` in the store's gap log. The random histories read held commits that are minutes apart, and compare what is missing with the model.

## Cost

A search at a hold that was placed while an index lagged by over 2 s may pass over the table once for each index, for each new set of seals.

## What failed

Dropping every gap that is later than the hold, as first suggested, would be wrong for a search that names one held commit and two recent ones. That was seen before any code was written.
