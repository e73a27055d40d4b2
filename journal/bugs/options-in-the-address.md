# Options in a call's address were dropped

## Found by
An independent test of the gateway with extreme requests.

## How it showed
`POST /v1/erasures?dry_run=true` erased for real and ended a hold. `POST /v1/search?max_staleness_ms=2000` gave an answer that was an hour stale.
A body sent with a `DELETE` was dropped too.

## Cause
Only the three routes that take options in the address looked at it, and only the erasure's handler checked for a body that it did not want.

## Fix
One check, which every request passes, refuses options in the address and keys in a body unless the route is known to read them there. A new route is
therefore strict unless it says otherwise. `/readyz`, `/metrics` and the console still ignore options, since probes and browsers add their own.

## Test
`bad_input::an_option_that_a_call_would_not_read_is_refused` tries both places on every operation that `/openapi.json` lists.

## Cost
A caller that adds a parameter of its own to a `/v1/` address, to defeat a cache for instance, now gets 400.

## What failed
Nothing.
