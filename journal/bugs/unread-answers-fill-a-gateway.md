# Unread HTTP/2 answers took a gateway's memory with no bound

## Found by
A tester, a model, on real processes.

## How it showed
Twelve connections asked for 1,000 filings each and read none. The gateway grew by 1,520 MiB and kept it. No key was needed for `/openapi.json`.

## Cause
Answers of up to 64 KiB had no budget, since HTTP/1.1 has only one of them on each connection. HTTP/2 has 1,024. A large answer's queued pieces had none either.

## Fix
Every HTTP/2 answer is counted until its connection has taken it, whatever its route or status. Past 256 MiB, the connection whose answer has waited longest is closed. Each piece of a long answer counts as new, so a client that reads is not the oldest.
Refusing with 429 would have let a client with no key shut out everybody. A bound for each connection could not help, since all 1,024 requests can begin before any is answered.
The first try counted an answer as the next power of two, and the gateway still grew by 582 MiB: a buffer that has doubled can have any size up to twice its contents.

## Test
`unread_answers_past_the_bound_close_the_connections_that_have_waited_longest`, in the gateway, and `tests/bugs/fixed/h2_unread_answers_have_no_bound.py`. The script was seen to fail without the fix.

## Cost
Two short locks and an allocation for each HTTP/2 answer, which was not timed. A client that is merely slow loses its connection if others fill the bound and its answer is the oldest.
