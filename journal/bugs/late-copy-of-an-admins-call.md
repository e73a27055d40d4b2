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
These calls take `session` and `land_within`, as a batch does: in the body of a POST, and in the address of a DELETE. The
gateway makes that commit the expiry of the call's orders, which the sequencer judges as it applies them. So it does not
matter on which link the copy was held. After an unanswered attempt, a client sends and reports nothing more until the
index has reached that commit, so its answer describes the last copy that acts.

The Rust and Python clients do so for erasures, waivers and their lifting, a rule's first request, lifting a rule,
withholding from receipts and removing a writer. Their other calls need nothing: a sweep names its rule's creation, an
opening names its closure, imported seals are deletes, a hold's id is never used again, and placing a hold is not
repeated. Neither has a call for drains, and a late drain moves copies but changes no answer.

## Test
`late_calls` among the cluster tests, and `python/tests/test_late_calls.py`. Their proxies pass on no headers.

## Cost
Each such call takes an empty write first. An unanswered attempt or a 5xx is waited out, for about 2 s, or 12 s in the
Rust client's second round.

## What failed
The first fix was a header with a time by which a gateway had to act, and a route for the cluster's clock. The bug's
scripts still failed, because their proxy passed on no headers. It also bound only the gateway: an order that was held up
on its way to the log could land for 1,500 commits more. Both were removed before any release.

Waiting out the first copy after the retry had succeeded was dropped too. That copy could land during the wait, and waive
through a later time than the command had printed.
