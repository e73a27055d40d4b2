# A replaced log ran on beside the forced one

**Found by** a tester (a model), in [the fix for mistaken recoveries](forced-voter-takes-over.md).

**How it showed.** Two voters and a gateway froze, and a recovery was rightly forced. They woke and confirmed a delete, while the opened cluster went on showing the filing.

**Cause.** Nodes had come to pass over a later era, so nothing ended the earlier log.

**Fix.** Greetings name the forced logs. A voter that meets one among its fellows stops and keeps its log, until an operator adopts it or empties the forced node.

**Test.** `one_log::mistakes::working_voters_that_meet_the_forced_one_stop_and_lose_nothing`.

**Cost.** A mistaken recovery stops the true cluster until the forced node is emptied. [A later fix](replaced-log-resumes.md) covers the time until the first greeting is answered.
