# Silent connections kept new clients out of a gateway with TLS

## Found by
A tester, a model, on real processes.

## How it showed
Beside 1,100 connections that sent nothing, a delete took 9.9 s.

## Cause
The 1,024 turns that bound the queue for the handshakes' thread were kept until a handshake had ended, also while it only waited for its client.

## Fix
A turn is given back when the thread takes the connection up. So it does not matter at which step a client falls silent. The delete now takes 0.4 s.

## Test
`tests/bugs/fixed/silent_sockets_block_tls.py`. It was seen to fail without the fix.

## Cost
As many handshakes may be unfinished as there are connections, each for 10 s.
