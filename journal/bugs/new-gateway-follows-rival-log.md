# A gateway that started could follow a log that was forced by mistake

**Found by** a model, in the simulation. It was a documented limit.

**How it showed.** With the true voters out of its sight, a new gateway confirmed a seal that the true cluster never got.

**Cause.** A node with an empty folder, or with a survivor among its last voters, was no stranger to a forced log.

**Fix.** The map lists the log nodes that a recovery left out. Until each has returned or is forgotten, a gateway that starts without having seen the recovery must be adopted.
A node that is running and has a survivor among its voters still follows by itself, if neither finds the earlier log working.

**Test.** `one_log::a_new_gateway_does_not_follow_a_rival_log_while_the_voters_are_out_of_its_sight`, and the test after it.

**Cost.** The map's format is 5. A recovery takes 6 s longer if it adopts a gateway.
