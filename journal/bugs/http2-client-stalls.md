# An HTTP/2 client that stopped reading kept the gateway's budget for answers

## Found by
An independent test of the system's assumptions.

## How it showed
One connection asked for 48 large filings and read none. Others' large answers got 429 for as long as it stayed.
A connection that sent half of HTTP/2's preface was never closed.

## Cause
Only writes to the socket were timed, and HTTP/2's flow control stops a stream before that. The HTTP/2 server had no limit on idleness.

## Fix
An answer over 64 KiB is sent in pieces, and dropped if none is taken for 20 s. A connection that begins no request for 120 s is closed,
after its last answers.

## Test
`outflow::tests` and `connection::tests` in the gateway.

## Cost
Large answers are copied once more.

## What failed
Closing the whole connection was simpler, but behind a proxy one stalled user would have cut off the others.
