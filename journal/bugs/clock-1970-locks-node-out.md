# A node whose clock said 1970 could not join

## Found by
An independent test of the code's assumptions.

## How it showed
The node exited, saying that its peer held another cluster key.

## Cause
A cluster key's certificate is valid from 1975, and TLS checked that against the wall clock.

## Fix
Links between nodes read an earlier clock as 1980, so existing keys need no change.

## Test
`a_cluster_key_is_valid_on_a_clock_that_has_been_reset`, which also shows that the plain clock is refused.

## Cost
None.

## What failed
A fixed time was tried first. It would have locked out any cluster whose operator had made a shorter-lived key with other tools.
