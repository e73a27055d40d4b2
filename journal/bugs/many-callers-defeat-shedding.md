# With a token for each analyst, overload halved the answers

**Found by** a tester, a model, on real processes of e40569fe.

**How it showed.** At twice a shard's capacity, one token got 500 answers a second within 200 ms. With 9,000 tokens 265 came in time, and 40 a second waited over a second.

**Cause.** A rested caller enters a fixed way below the level, which rose only when a higher rank was served. So a stream of rested callers passed every search whose caller had just been charged for its own first round.

**Fix.** The level also rises with the time that is served, so later arrivals enter higher. Raising it by a turn's whole part for each share failed: a flood then never used up its credit, and a light caller had to take turns with it. It rises by half of that. That alone left a p99 of 235 to 485 ms, against 86 to 130 with one token. So callers that have used under 2 ms of all the cores also go in order of arrival. With 12 ms, the start of a flood held up a light caller.

**Test.** `a_stream_of_rested_callers_starves_none_that_has_just_had_a_round`.

**Cost.** Each turn adds up the shares of the callers that wait, whom choosing the next job goes through anyway.
