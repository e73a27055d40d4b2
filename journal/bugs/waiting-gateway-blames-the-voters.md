# A gateway that missed a forced recovery blamed the voters

**Found by** a tester, a model.

**How it showed.** It waited for `admin forget` or `admin adopt`, but its 503 said that no majority worked, and advised another recovery.

**Cause.** The leader's reason for turning it away went only to the node's log.

**Fix.** The gateway keeps that reason, and gives it in every 503 until a leader answers it.

**Test.** `one_log::a_gateway_that_missed_a_recovery_says_what_it_waits_for`.

**Cost.** None.
