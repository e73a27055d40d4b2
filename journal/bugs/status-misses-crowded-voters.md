# The status named no shortfall when one zone had most of the voters

## Found by
A tester, a model, on e40569fe.

## How it showed
Five voters came to be in zones a, a, a, b and c. The status said that the cluster would survive the loss of any zone, and the loss of a stopped it.

## Cause
The status counted only the zones that have a voter.

## Fix
It names a shortfall whenever the ready voters outside some zone are no majority, and the command then drops its line about surviving any zone. A voter's drain waits rather than bring this about.

## Test
`plan::tests::zones::voters_that_a_zone_would_take_with_it_are_a_shortfall`, in `tidemark-map`.

## Cost
A cluster whose voters are in two zones always shows a shortfall.
