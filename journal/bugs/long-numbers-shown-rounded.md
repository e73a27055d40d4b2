# Long numbers were shown rounded

## Found by
An independent test of import and the clients.

## How it showed
The console showed 20190402000012345 as 20190402000012344. It and `tidemark search` showed a number of 22 digits as 9.400111899223197e+21.

## Cause
Both parsed fields into doubles to show them.

## Fix
The command reads fields as filters do. The console keeps the written digits of a number past 2^53.

## Test
`search::tests::a_long_number_is_shown_whole` and `test_a_long_number_is_shown_whole`.

## Cost
None. A browser whose `JSON.parse` gives no source text (before Chrome 114, Firefox 135 or Safari 18.4) still rounds.
