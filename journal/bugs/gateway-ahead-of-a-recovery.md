# A gateway needs a restart if a recovery resumes below the commits that it saw

This bug is fixed.

**Found by** a model, while it fixed repeated recoveries.

**How it shows.** Two recoveries are lost, and a third is forced while no shard runs and the gateway is cut off. The gateway then answers 503, and says to restart it. No answer is wrong.

**Cause.** Nobody told the third recovery how far the numbers had gone. So the log will use numbers again that the gateway has seen with other commits.

**Fix.** The gateway's history, watermarks and caches all go by commit numbers. So it starts a new set of them whenever it follows another era, as a restart would.

**Test.** `strays::a_running_gateway_follows_a_third_recovery_that_was_forced_before_it_called`.
