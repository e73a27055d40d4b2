# A batch that got 409 was saved afterwards, and saved patches were called unsaved

## Found by
A tester, a model, on e40569fe.

## How it showed
A gateway's link to the leader stalled for 6 s, while another writer put one of the batch's revisions. The batch got `needs_stamp`, and the audit log said `not saved`. Its delete landed later.
Likewise a patch's answer was lost, and its retry got `revision_differs`. The command and Python said that nothing was saved.

## Cause
The leader keeps no record of an order that it turns away, so a late copy can be admitted. The log's client dropped the fact that one was on its way. The clients remembered an unanswered attempt only for `needs_stamp`.

## Fix
After an unanswered attempt every refusal means "unknown": in the gateway's answer and audit log, in the Rust client's `deliver`, `patch` and loader, and in Python's writer and `patch`. See [the rule](../one-rule-for-stamps.md).

## Test
`corrections::precedence::a_batch_that_is_refused_never_lands_later` in the simulation, `nor_does_the_refusal_of_a_retry` in the Rust client, and `test_nor_does_a_refusal_of_a_retry` in Python.

## Cost
Some 409s become 503s. The retry then gets its 409.
