# An idle gateway went on refusing searches after a rush

**Found by** a model that tested the store, with `idle_gateway_keeps_shedding`.

**How it showed.** Lone searches got 429 for about 10 s after the shard had become idle.

**Cause.** The share that is let in recovers wave by wave, and an idle gateway makes only 25 waves a second.

**Fix.** While the queue is short, idle time counts as waves.

**Test.** `an_idle_gateway_stops_refusing_within_a_second`.

**Cost.** None. A gateway whose waves all have requests sheds as before.
