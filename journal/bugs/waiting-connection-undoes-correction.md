# A batch that waited for its connection undid a correction

## Found by
An independent test of [the check of held-up batches](held-up-draft-regressions.md).

## How it showed
Idle clients filled a gateway's connections. A draft was sent whole on a new one, and 3 s later a correction went over an open one. When the idle
clients left, the draft got 200 and replaced the correction.

## Cause
A batch was dated when its head was read. Until then it had lain in the kernel's queue of connections. A backlog of TLS handshakes can hold
one in the same way, since a client sends its request without waiting for the gateway to finish the handshake.

A second independent test found three faults in the first fix:

- The queue was taken to be empty when a pending accept returned, which after a pause is the waking. A draft that waited through a pause of 0.6 s won.
- Two batches of one backlog had the same date. Joined in one submission, they were sorted by it, and nothing compared their puts.
- All requests of a connection's first second got its date. Over TLS with a round trip of 120 ms, a correction got 503 for its own acknowledged draft.

## Fix
One rule, in `http/dating.rs`: a request is dated from the last moment at which the gateway knows that it had not come. That is when the queue of
connections or its socket was found empty, or later while the gateway watched them without a stall. This also covers a short pause and a connection that is open already.
A batch with a date 100 ms or more before its reading is checked like one with a late body, and goes to the log alone, where the leader compares it with the others.

## Test
In `limits`: `a_batch_that_waited_for_its_connection_replaces_only_what_came_before_it`, `a_batch_that_lay_unread_through_a_short_pause_undoes_no_correction`,
`of_two_batches_that_waited_for_their_connections_the_first_undoes_no_acknowledged_second` and `a_connection_that_waited_may_correct_its_own_acknowledged_draft`.

## Cost
Such a batch costs a look-up. It gets 503 if other content was put at its revision since its date, which may be long before it
was sent, unless its session covers that put. Of two that waited together, the later may be the one that is refused. The first request
after a TLS handshake of 100 ms counts as having waited. Each read that finds a socket empty costs one more system call.

## What failed
On paper, refusing every batch that waited, as after a pause. A writer that opens a connection for each batch would never get through a full gateway.
Also on paper, ending a connection's wait at its first answer. Pipelined requests and HTTP/2 streams may have waited with the first.
