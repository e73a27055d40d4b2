# An ordered connector reached into a group

## Found by
An independent test of searches.

## How it showed
`(motion +5 denied) +5 suppress` found "The motion to suppress was denied."

## Cause
A group of connectors is found at each of its words, so `suppress` had only to follow `motion`.

## Fix
The parser spells a group beside `+` out as ordered chains (`order.rs`): `(a /5 b) +5 c` is `a +5 b +5 c` or `b +5 a +5 c`. Matching is unchanged.
A group that has no such short form is refused with the cause: one with several connectors of which any is `/`, or one between a `+` and a `/`.

## Test
`order.rs`. The naive matcher of the keyword index's random test had the same mistake. It now measures `+` from a group's whole match, and does not spell
groups out, so it checks the parser's rewriting. It also predicts each refusal from the manual's rule.

## Cost
Held searches of this form replay with the corrected reading, or get 400. Each unordered group doubles the chains. An independent test
found four such groups refused as unclear, by a limit that the manual lacked. It now allows six, is documented, and gives `too_large`.

## What failed
Matching by each group's whole extent would need no refusal, but under `/p` a filing has as many extents as the square of its matches.
