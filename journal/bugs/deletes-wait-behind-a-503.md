# A writer held its seals behind puts that got 503

**Found by** an independent test of the clients.

**How it showed.** A writer's only gateway was cut off from a partition. Its batch of a put and a delete was refused for as long as the cut lasted, while other gateways showed the filing.

**Cause.** [An earlier fix](throttle-misreads-lag.md) changed that refusal from 429 to 503, so that writers would try another gateway. Both clients sent deletes ahead only after a 429.

**Fix.** They do so after a 503 too. The order of deletes among puts makes no difference, so that is safe even if the batch was saved.

**Tests.** `deletes_go_ahead_of_puts_that_a_gateway_cannot_take`, in Rust and in Python.

**Cost.** One more request during an outage. A redaction's delete can now land before its put after an election too, and the filing is hidden in between.
