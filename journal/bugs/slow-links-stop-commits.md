# Round trips of over 250 ms between voters stopped all commits

## Found by
An independent test that recorded clients' requests under faults.

## How it showed
With 280 ms round trips, deletes were saved for 30 s. Then commits stood still, while every node was `ready`.

## Cause
Voters ask for each other's clocks every 250 ms, and that was also each call's deadline. Once the old readings had expired, no leader had a quorum
of clocks to time a commit by.

## Fix
The calls may overlap, and each has as long as a leader's lease, 700 ms. A link that is slower than that keeps no leader anyway.

## Test
`voter_changes::commits_go_on_over_links_with_long_round_trips`.

## Cost
On such a link a reading can be up to 700 ms late, where it was dropped.

## What failed
Nothing that was tried.
