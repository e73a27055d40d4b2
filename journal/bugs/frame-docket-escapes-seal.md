# A data frame's docket `12345.0` escaped a seal

## Found by
An independent test of import and the clients.

## How it showed
Pandas writes 12345 as `12345.0` once some row has no docket. Import kept that as text, and `seal --where docket=12345 --forever` exited 0 and left the filing shown.

## Cause
Every decimal in `docket` was a name. And a seal doubted a stored number against a sought numeral, but not the other way round.

## Fix
Import reads `12345.0` as the number, as in other columns. A seal of a whole number doubts text that adds only a point and zeros, which covers what is stored already.

## Test
`formats::a_data_frames_docket_is_the_whole_number` and `doubts::a_whole_number_with_zeros_after_a_point_is_in_doubt`.

## Cost
A rule for the text `"12345.0"` does not match what is imported from now on, unless that has `--type docket=text`.

## What failed
Doubting every numeral of equal value would make each seal of docket 1.1 fail over docket 1.10. Making the two match would change stored rules.
