# Late copies of admins' calls undid later ones

## Found by
Testers, who are models, reading the limits in the docs.

## How it showed
Over plain HTTP a call has no `land_within`. A proxy's late copy then made a lifted rule again, which deleted public filings for ever, or began an erasure that ended newer holds.
A change of fields' roles took no `land_within` at all, so a late copy undid a later change even from the clients.

## Cause
The bound was an option, and the cluster took every call that lacked it.

## Fix
A gateway refuses a call without a bound only where it could be such a copy and would do harm: see [late copies](../../docs/api.md#late-copies). First calls and plain retries work as before.
It gives a call that passes 250 commits in which to land, so that a paused gateway does not act on an old check. `POST /v1/fields` takes a bound, and both clients send one.

Two cases remain. A gateway that stalls for under 250 commits just after its check can still land a rule whose retry was made and lifted in that time. And an unbounded copy of a seal
through a revision sweeps again, since it looks like the retry that the docs ask for.

## Test
`late_calls::a_copy_without_a_bound_makes_no_lifted_rule_again`, `a_copy_of_an_erasure_without_a_bound_ends_no_newer_hold` and `late_copies_undo_no_change_of_roles`, and the scripts
`late_copy_remakes_lifted_rule` and `late_erasure_ends_newer_hold` in `tests/bugs/fixed`.

## Cost
A program that makes one of those three calls over HTTP must send `land_within`. A call without it waits for one more barrier.
