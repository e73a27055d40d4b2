# A gateway needs a restart if a recovery resumes below the commits that it saw

This bug is open.

**Found by** a model, while it fixed repeated recoveries.

**How it shows.** Two recoveries are lost, and a third is forced while no shard runs and the gateway is cut off. The gateway then answers 503, and says to restart it. No answer is wrong.

**Cause.** Nobody told the third recovery how far the numbers had gone. So the log will use numbers again that the gateway has seen with other commits.

**Why it stays.** The gateway's history, watermarks, caches and running requests all go by commit numbers, and would have to be dropped in one step. A restart is that step, and no other was built.

**Test.** `strays::a_running_gateway_follows_a_third_recovery_that_was_forced_before_it_called` is expected to fail.
