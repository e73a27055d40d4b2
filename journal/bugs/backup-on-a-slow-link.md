# A backup never ended on a link of 10 Mbit/s

## Found by
An independent test of the operator's tools.

## How it showed
`backup create` moved data for as long as its timeout, saved next to nothing, and failed.

## Cause
Twelve pages of 4 MiB shared the link, so each took longer than its 20 s, and all started again.

## Fix
Pages take turns. One that needs over half its time removes a turn, and one that needs under a quarter adds one. A restore's batches do the same.

## Test
`window::tests::a_slow_link_is_kept_busy_with_pages_that_arrive`.

## Cost
None. Links below 2 Mbit/s needed [another fix](backup-on-a-thin-link.md).

## What failed
Longer deadlines were rejected: a silent replica would then use up the whole timeout.
