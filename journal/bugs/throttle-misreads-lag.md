# A gateway's throttle misread the lag in three ways

## Found by
Independent tests of views, and of a record of clients' requests.

## How it showed
A gateway that was cut from one partition answered all puts with 429, so writers never left it. One that started while a partition
was down throttled nothing. And with one replica 20 s behind in the dense index and the other in the token index, searches were 20
s stale at a reported lag of 0.

## Cause
Lag came from the last report of the furthest replica for each index alone: however old that was, whether or not it took searches,
and not at all if there was none.

## Fix
The replicas that take searches come first. A partition that has never reported counts as behind since the gateway started. If the
map has a ready replica that the gateway can't reach, puts get `unavailable`, which clients take to another gateway.

## Test
The last three tests of the simulation's `lag.rs`.

## Cost
None measured.

## What failed
Nothing was tried and dropped. The status of a gateway that is cut off still gives the lag by the last report that it had.
