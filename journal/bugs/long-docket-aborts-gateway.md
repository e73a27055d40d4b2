# A long docket number aborted the gateway

## Found by
An independent test of the gateway with extreme requests.

## How it showed
A search for `25cv` and 65,536 digits ended the gateway's process. Any key could send it, and a client that fails over took it to the next gateway.

## Cause
The other spellings of a docket number were padded by `format!` with a width as long as the number. The formatter panics on a width that does not fit 16 bits,
and a release build aborts on a panic.

## Fix
The zeros are counted and put in front, so no width depends on the input.

## Test
`a_docket_number_of_any_length_finds_itself` in the text crate's `repetition.rs`, which panicked before the fix, and
`bad_input::a_huge_query_is_answered_or_refused_and_the_gateway_lives` on real processes.

## Cost
None.

## What failed
Nothing. The new limit on a query's bytes would not have been enough, as 65,536 digits are well under it.
