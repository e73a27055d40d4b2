# A batch that waited for its connection undid a correction

## Found by
An independent test of [the check of held-up batches](held-up-draft-regressions.md).

## How it showed
Idle clients filled a gateway's connections. A draft was sent whole on a new one, and 3 s later a correction went over an open one. When the idle
clients left, the draft got 200 and replaced the correction.

## Cause
A batch was dated when its head was read. Until then it had lain in the kernel's queue of connections. A backlog of TLS handshakes can hold
one in the same way, since a client sends its request without waiting for the gateway to finish the handshake.

## Fix
The gateway notes the last moment at which that queue was empty, with the commits that it then knew. If a connection is served 100 ms or more after
that, the batches of its first second are dated from that moment, and checked like those with a late body.

## Test
`limits::a_batch_that_waited_for_its_connection_replaces_only_what_came_before_it`.

## Cost
Such a batch costs a look-up. It gets 503 if other content was put at its revision since the queue was last empty, which may be long before it
was sent, unless its session covers that put. A TLS handshake over a round trip of 100 ms counts as a wait.

## What failed
On paper, refusing every batch that waited, as after a pause. A writer that opens a connection for each batch would never get through a full gateway.
