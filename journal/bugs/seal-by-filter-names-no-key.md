# No log named the key that placed a seal by filter

**Found by** a tester, a model, on real processes.

**How it showed.** A caller placed an order with `through` and left. A gateway finished the sweep, and its events had no key.

**Cause.** Only a new rule was audited when it was placed.

**Fix.** Every order is. The event has the filter's hash, as the event of the sweep's end does, and none of its values.

**Test.** `a_seal_by_filter_is_logged_when_it_is_placed` failed without the fix.

**Cost.** Two lines an order.
