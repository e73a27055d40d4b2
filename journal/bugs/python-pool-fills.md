# The Python client's connections ran out

## Found by
An independent test of the clients.

## How it showed
In four ways, every call ended in `PoolTimeout` while the gateways were healthy: after 1,573 cancelled searches, after a few pauses of one gateway,
with 100 reads stuck on a paused gateway, and with 700 searches at once.

## Cause
All gateways shared one httpx pool of 100. That pool loses a connection when a call is cancelled or times out at the wrong moment, its work grows with
the square of the waiting calls, and the wait counted against a call's own time. Reads waited 45 s on a silent gateway.

## Fix
An async call has a pool to itself, which is used again only after an answer. Past 100 calls to a gateway they wait their turn with no clock running,
and move on once that gateway has let a call time out in complete silence. Threads get a connection each. A read moves on after 11 s.

## Test
`test_sharing.py`: cancelled calls, 1,000 calls at once with and without a frozen gateway, and threads stuck on a frozen one. Each failed before.

## Cost
A client with many threads opens as many connections.

## What failed
The first test of cancelling used random timeouts, and passed on the old code. Cancelling at each step of the event loop in turn fails on it. A plain
semaphore would have queued 700 calls behind a paused gateway, for 3 s a hundred.
