# A gateway that was cut off made the others refuse

**Found** by a tester, a model, who read the change that [evens refusals](../even-refusals.md).

**How it showed.** A busy gateway reached one replica of three, and rightly refused most searches. A second gateway had two idle replicas, and refused 429 of its 545. Before that change it refused none.

**Cause.** Gateways averaged their shares as if all met the same queue.

**Fix.** A gateway whose queue at the shards is under 20 ms takes no part in the averaging. On real processes the second gateway then refused none, in three runs.

**Test.** `overload::a_gateway_that_reaches_too_few_replicas_makes_no_other_refuse`. Without the fix its sound gateways refused 27%.

**Cost.** An exchange is skipped while the queue dips. The tests of even shares pass unchanged.
