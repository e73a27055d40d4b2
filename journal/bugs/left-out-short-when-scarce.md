# `left_out` missed what `same_revision` drops, while an index was nearly empty

## Found by

An independent test that judged a loaded cluster's history by an exact model.

## How it showed

With over 65,536 filings and few in the token index, a `same_revision` search reported 0 left out for the dense index, which was a revision behind on 20 matches.

## Cause

Such a search makes one pass over the few filings that could be rare, and one over the rest, which ends once the nearly empty index's list is full. Filings were sorted
into the passes by the indexes that held them at all, so those that were only a revision behind fell into the second, and were cut off.

## Fix

One function now says which of a filing's versions will do for a search. The collector, the listing of rare filings and the count all use it.

## Test

`what_same_revision_drops_is_counted_while_another_index_is_nearly_empty` in the store's tests, which failed before the fix.

## Cost

Such a search also looks at the filings that have several revisions, until it has found 16,384 that are behind.

## What failed

Nothing.
