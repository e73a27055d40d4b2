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

A third found that the second fix guessed. It took a heartbeat with no gap of 100 ms for proof that every socket was watched:

- A busy runtime beats while a connection's task waits its turn. Under a load of searches, 61 of 1,663 drafts undid their corrections.
- For a second after a stall, requests on idle connections were dated from before it, and 14 of 15 later corrections got 503.
- Each of those paid a look-up and went to the log alone. With 2,000 small writers, a stall of 150 ms cost 1.5 s.

## Fix
One rule, in `http/dating.rs`: a request is dated from the last moment at which the gateway knows that it had not come. That is when the queue of
connections or its socket was found empty, or when the last probe was sent that the kernel reported before it. A probe is a byte through a pair of sockets, every 10 ms.
The date is taken when the reader is woken, not when it runs.
A batch with a date 100 ms or more before its reading keeps that date, and the leader compares it with the others. So it is joined only with batches that share no revision.

## Test
In `limits`: `a_batch_that_waited_for_its_connection_replaces_only_what_came_before_it`, `a_batch_that_lay_unread_through_a_short_pause_undoes_no_correction`,
`of_two_batches_that_waited_for_their_connections_the_first_undoes_no_acknowledged_second` and `a_connection_that_waited_may_correct_its_own_acknowledged_draft`.
For the third round: `limits::a_short_pause_that_is_over_refuses_no_correction` and the test in `dating.rs`. The load of searches then undid 0 of 2,853.

Two tests were thought wrong. `a_batch_that_waited_…` sent its draft and correction within the 20 ms that count as simultaneous, and its other correction could be dated
from before its own draft. `of_two_batches_…` took no pair of 503s, which [a slow leader could give](overtaken-batch-fails-its-neighbours.md). It now reads the text after every outcome.
The allowances that both were given hid the refusals below and that one, and went when those were fixed.

## Cost
Such a batch gets 503 if other content was put at its revision since its date, which may be long before it
was sent, unless its session covers that put. Of two that waited together, the later may be the one that is refused. The first request
after a TLS handshake of 100 ms counts as having waited. Each read that finds a socket empty costs one more system call.

## What failed
The kernel's time of arrival. TCP merges unread segments and keeps the newest time: with `SO_TIMESTAMPNS`, a byte that had waited 350 ms showed as 50 ms old, because
more had come behind it. `TCP_INFO` too tells only of the last data. So a body, a ping or another stream would make a draft look new.

On paper, refusing every batch that waited, as after a pause. A writer that opens a connection for each batch would never get through a full gateway.
Also on paper, ending a connection's wait at its first answer. Pipelined requests and HTTP/2 streams may have waited with the first.

## Two needless refusals that the probe brought
An independent test of 1537d86 found both. They lost nothing.

**A stale ring.** The wait for a connection kept a ring that was for one already accepted, and dated the next from it. With `epoll_wait` slowed, 15 of 222 corrections
got 503, and now none does. A ring that brings no connection is forgotten. The test is `a_connection_is_dated_by_its_own_ring_however_late_it_is_accepted` in `dating.rs`.

The first idea was also to take the queue for empty at that moment. That is unsafe: a ring can come after its readiness has been cleared, and then no `accept` is made.

**A date in trimmed commits.** A batch that waited no longer asked the shards, so after an election or a bulk load nobody could vouch for the commits since its date. With a gateway
full for 47 s, 20 of 20 puts of new ids got 503, and now none does. After a wait of a second or more the shards vouch for what they can, and the leader judges the rest.
If they can't, and the log is trimmed, that batch alone gets 503: its neighbours are sent again.
The test is `paused_gateway::of_batches_that_waited_while_the_log_was_trimmed_only_an_overtaken_one_is_refused`. Such a batch costs one look-up, of at most a second.

The first idea was the whole check of late bodies. On paper it refuses more: a writer's repeat of a saved batch would need the trimmed log, though the leader knows its content.
