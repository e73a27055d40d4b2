# A made-up cursor told of a sealed filing

## Found by

A model that tested 0.4.0 from outside.

## How it showed

A caller wrote cursors with seals from before a delete. `cut_at` then said whether the sealed filing matched each query.

## Cause

A later page ranks under its cursor's seals, and the checksum had no secret.

## Fix

Gateways sign a search's cursors with a key derived from the receipts' key. Any other cursor is ranked under the current seals, with a warning. The cursors of `list` and `missing` name no seals.

## Test

`only_a_signed_cursor_is_ranked_under_earlier_seals`. It was not run without the fix. The finder's script passes.

## Cost

A gateway answers no search until the map's leader has given it the key once. Each search derives a key, and each cursor takes a hash and about 60 more characters.
