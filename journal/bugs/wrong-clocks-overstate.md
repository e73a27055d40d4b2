# Three wrong clocks cost more than they had to

## Found by
An independent test of views and staleness.

## How it showed
A writer whose clock was set right stayed 9 minutes stale. With one of three voters down and one slow, commit times stood still.
With one voter, a gateway's fast clock was blamed on the log.

## Cause
An older watermark kept the highest one's lead though it declared its own. Of two voters' clocks the earlier always counted. And a
gateway compared its clock with a median that included it.

## Fix
A declared lead counts for an older watermark too. Of two middle clocks, the one that agrees with commit times counts. A gateway
compares its clock with the voters' alone.

## Test
`a_fast_clock_that_is_set_right_counts_as_right_at_once`, `of_two_voters_the_one_that_agrees_with_commit_times_counts` and
`a_gateway_knows_that_its_clock_is_ahead_of_a_lone_voters`.

## Cost
None.

## What failed
Nothing was tried and dropped.
