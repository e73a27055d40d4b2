# Clients on slow links were cut off

## Found by
An independent test of the HTTP server.

## How it showed
A client that read a large answer at 40 KB/s lost it part of the way. One that sent a batch at that rate got 503 each time.

## Cause
The kernel takes megabytes of an answer, and no more until a third have gone, so a slow reader looked stalled for over 20 s. An HTTP/2 client likewise
makes room half a window at a time. A body had to come at 256 KiB/s.

## Fix
A socket keeps only 64 KiB unsent. Each byte that moves buys time at 8 KiB/s, for bodies and answers alike. That credit has a cap, so a burst and then a trickle holds
memory no longer than before. The budgets in bytes are unchanged.

## Test
`the_socket_takes_little_more_of_an_answer_than_its_client_has_room_for`, `a_slow_reader_that_makes_room_a_megabyte_at_a_time_gets_it_all` and
`a_slow_link_may_send_a_body_but_a_trickle_may_not_keep_one`.

## Cost
A client that keeps up 8 KiB/s holds its share of the budget for as long as it takes. A stalled HTTP/2 stream with a large window holds it for up to 120 s.

## What failed
On paper, a longer timeout alone: every stalled client would hold its memory that long.

An independent test of this fix found that a program with a 1 MiB receive buffer was still cut off at 9 to 12 KB/s. Its kernel makes room in large steps, and the socket's own
timeout was a flat 20 s. That is now 120 s; a stalled answer's memory is still freed by its own deadline. A step that takes longer still breaks the answer off.
The test is `a_socket_waits_for_a_reader_that_makes_room_in_large_steps_but_not_for_ever`.
