# An erasure never ended while an index lagged

## Found by

A model that tested 0.4.0 from outside.

## How it showed

With one veiled filing and a lag of 33 s, the erasure stayed in `deleting`.

## Cause

Each retry made new commits, and gave the shard 30 s to apply them.

## Fix

A survey asks again for the same commits while its partition serves.

## Test

`an_erasure_of_veiled_filings_ends_while_any_index_stays_a_minute_behind`. It was not run without the fix. The finder's script passes.

## Cost

Each partition with veils waits out the lag in turn. The erasure's status still does not name the lag.
