# A late copy of an admin's call acted on what came after it

## Found by
An independent test of the clients (waivers and rules), and an independent check of recorded requests (erasures).

## How it showed
A proxy kept a request while the command got through by another gateway and exited 0. When the proxy let it go, a
waiver covered a filing that had gone missing since, a lift removed a rule that had been made again, and a second
erasure ended a hold that had been placed in between.

## Cause
The clients repeated these calls, and a gateway read each as meaning "now, whenever this arrives". Only puts named a
last commit to land in.

## Fix
One rule serves every call. `GET /v1/clock` gives the time of a new keyword commit, and the header `Tidemark-Act-By`
names a time on that clock. A layer before all routes refuses a request that comes later, and drops a handler that
is still running then. A client that had an attempt go unanswered returns only when the clock has passed that time.

The Rust and Python clients use it for erasures, waivers and their lifting, a rule's first request, lifting a rule,
withholding from receipts and removing a writer. Neither has a call for drains; the header works there too. Other calls
need none: a sweep names its rule's creation, an opening names its closure, imported seals are deletes, a hold's id is
never used again, and placing a hold is not repeated.

One case is left. An order that a gateway sent to the log's leader in time, and that is held up on that link, can
land until its own expiry, 1,500 commits on. Closing that takes a bound which the sequencer checks.

## Test
`late_calls` among the cluster tests, and `python/tests/test_late_calls.py`.

## Cost
Each such call takes one more request and two empty keyword commits, so it needs the keyword index to have a leader.
After an unanswered attempt or a 5xx it takes at least 5 s more, and one that keeps failing takes at least 25 s to
say so.

## What failed
The first draft gave all attempts of a call one time. Reading it through showed that a gateway which stalls only
this call would use the time up, so that the next gateway would always refuse. Each attempt now has its own.

The finder's script still failed after the fix, because its proxy passed on no headers. A proxy must pass on
`Tidemark-Act-By`, as it must `Authorization`.
