# The last gateway said that it was safe to stop

## Found by
A tester, a model, on e40569fe.

## How it showed
Once a lost gateway was forgotten, `/safe-to-stop` gave 200 with one gateway left.

## Cause
Gateways were counted only while a listed one was not ready. Voters were not counted at all.

## Fix
It needs two ready gateways and three voters, and no partition that is ready in only one of its zones.

## Test
`plan::tests::zones::it_is_not_safe_to_stop_the_last_gateway_a_needed_voter_or_beside_a_zone_that_is_away`, in `tidemark-map`.

## Cost
A cluster of one gateway or one voter never gets 200, and waits for `/readyz` instead.
