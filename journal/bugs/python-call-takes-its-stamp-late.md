# A Python call that waited or read slowly undid a correction

## Found by
A tester, a model, on e40569fe.

## How it showed
One call's answer was held for 6 s. A second call waited behind it, and then replaced a correction that was confirmed 2 s after it began. A slow iterator did the same, in `client.write` too.

## Cause
A call took its stamp once it had read its ops and had its turn. It borrowed the client's next write, however late that was.

## Fix
A call makes its empty write first. If that comes late all the same, the stamp is set back: see [the rule](../one-rule-for-stamps.md).

## Test
In `python/tests/test_late_puts.py`: `test_no_call_undoes_a_correction_that_is_made_while_it_reads_its_ops`, the two tests of waiting for a turn, and `test_a_call_whose_stamp_comes_after_an_outage_undoes_no_correction_of_that_time`.

## Cost
A blocking call with an iterator makes an empty write even if it has only deletes. A call whose stamp is set back can lose to another writer's recent draft, and then raises `NotSaved`.
