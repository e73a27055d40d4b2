# `check --shared` made other users' limited searches fail

## Found by
An independent test of views and staleness.

## How it showed
With one of two gateways paused, up to half of the searches with a 5 s limit were refused, each for a document of the check's.

## Cause
A writer waited 6 s for the silent gateway, and could then choose it again, while the other indexes had its documents.

## Fix
On a shared cluster, writers give a gateway 1.5 s if another is left, and then avoid it for 15 s. Readers still try it.

## Test
`beside_other_users_writers_soon_leave_a_silent_gateway_and_stay_away`.

## Cost
More writes have an unknown outcome on a slow, shared cluster. A check on its own cluster is unchanged.

## What failed
The first fix left 4 refusals in 190: a writer sometimes reads its batch back, and that read still waited 6 s.
