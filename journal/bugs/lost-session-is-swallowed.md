# A silent gateway hid that a Python client's session was lost

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** The cluster had lost a writer's commits. Its first gateway was silent, and the second's `unknown_session` was never raised, so the watermark passed the lost puts.

**Cause.** A refusal after an unknown outcome was replaced by the earlier error, although the session had been given up already. The wait for an admin's unanswered call did the same.

**Fix.** No error takes the place of a lost session. After an unknown outcome it has the status 503, and is not transient.

**Test.** `test_a_silent_gateway_does_not_hide_from_a_writer_that_its_session_is_lost`.

**Cost.** None.
