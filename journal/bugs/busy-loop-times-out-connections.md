# The async client took its own busy event loop for a dead gateway

**Found by:** CI, at a load of 130 on 32 cores.

**How it showed:** `test_hundreds_of_calls_at_once_are_all_answered` got `ConnectTimeout` from a sound gateway.

**Cause:** Connecting takes several turns of the event loop, and its 2 s were counted by the clock. With a thousand calls on a starved machine, those turns can take longer. The log does not prove this, but a loop that is kept busy gives the same error.

**Fix:** The time passes in 50 steps, of which a turn of the loop takes at most one.

**Test:** `test_a_busy_event_loop_is_not_taken_for_a_gateway_that_takes_no_connection`.

**Cost:** A callback at each phase of an async request.
