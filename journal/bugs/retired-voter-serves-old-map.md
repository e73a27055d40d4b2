# A retired voter kept nodes on an old map for seconds

**Found by** the simulation, once another fix had moved its random choices.

**How it showed.** After `voters 1`, a former voter stayed `catching_up`, so `voters 3` was refused.

**Cause.** A poll for the map waited out its 3 s on each retired voter, which gets no more changes.

**Fix.** A node whose heartbeat has shown a newer map gives the poll half a second, and then asks the leader.

**Test.** `voter_changes::voters_that_are_called_back_show_as_ready_only_once_a_disk_may_be_lost`.

**Cost.** None.
