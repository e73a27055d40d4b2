# Emptied nodes were stuck beside a recovery that was forced by mistake

This bug is fixed for shards, and open for voters.

**Found by** a tester, a model, on 506b0334.

**How it showed.** The true log stops once it meets the forced one. A shard that was emptied then followed the forced log, and stayed `catching_up` after that was removed. A true voter that is emptied can't refill, and its log stays down. Answers stayed right.

**Cause.** An empty folder has no time at which the old log worked, so the forced log took the shard at once.

**Fix.** [No shard follows before a gateway does](forced-voter-takes-over.md).

**What stays open.** With one voter forced and another emptied, one disk of three has the true log. It can't know that it has every confirmed write, so going on by itself could lose some. Empty the two others, and force a recovery on that voter.

**Test.** `one_log::mistakes::an_emptied_shard_does_not_join_the_forced_log`. The test after it shows the voter, and is expected to fail.

**Cost.** That of the linked fix.
