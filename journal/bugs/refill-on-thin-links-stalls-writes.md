# Refilling a voter over thin links stalls writes

**Found by** a scenario that began to fail now and then, and a second reading of it.

**How it shows.** Two voters have links of 1 Mbit/s, and the third returns with an empty disk. Writes wait 3.5 s on average, and get 503 after 10 s in about one run in 60. A retry succeeds.
With wide links, or with the node left dead, they resume in 1.4 s. 72ac674 does the same.

**Cause.** The refill's entries fill the link, and heartbeats and votes wait behind them. The groups elect again and again until it ends.

**Fix.** None has been tried. It needs the refill to be paced by the link's speed.

**Test.** `a_refill_over_thin_links_leaves_writes_their_usual_pause` is expected to fail.
