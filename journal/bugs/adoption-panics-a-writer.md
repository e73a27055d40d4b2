# A node panicked if it was adopted while it renewed a mandate

**Found by** the simulation, once another fix had moved its timing.

**How it showed.** A node ended with `a barrier has settled` after a second forced recovery.

**Cause.** Adoption makes a barrier forget its mandates, and a call that had waited for a renewal expected one to be there.

**Fix.** The call is refused, and tried again.

**Test.** `strays::a_second_recovery_that_is_forced_at_once_adopts_the_running_nodes` met it once. No test forces the race.

**Cost.** None.
