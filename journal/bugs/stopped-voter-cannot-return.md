# A voter that was stopped cleanly could not return if another was stopped after it

**Found by** a tester (a model), with `power/stopped_voter_cannot_return`.

**How it showed.** A and then B were stopped, and A was started. A majority ran, and every request got 503.

**Cause.** A's [farewell](../restart-without-a-zone.md) needs every keeper's answer, and B was one.

**Fix.** A keeper that stops passes its farewells on to its own keepers, with the claims that it had heard. If it had heard no successor of A, they take its place.
That also covers voters that stop at the same moment, and rolling restarts while one is down.

**What no rule can fix.** If B crashes instead, A still waits for B or for `trust-disks`. Suppose that either keeper alone would do:

| History 1 | History 2 |
| --- | --- |
| A stops, and B crashes. C is cut off for a while | A stops. C is cut off, which looks like a crash to the others. A returns, and acknowledges a seal with B. Both crash |
| A returns with its own disk | A returns with its disk from the stop |

A and C hold the same bytes and get the same messages in both, and history 2 has only one old disk. The model finds the loss (`FarewellOfSomeKeepers`).

**Test.** `farewells.rs` in the consensus crate, and `farewells_are_safe` in its model.

**Cost.** A farewell's message has changed, within protocol 9.
