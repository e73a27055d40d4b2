# A spare that nobody could call was made a voter, and waited for

**Found by** a model, while it fixed [a spare with a full disk](broken-spare-voter.md).

**How it showed.** A voter died, and a minute later its place was still empty, though a sound spare ran.

**Cause.** The first spare's heartbeats arrived, so it counted as up.

**Fix.** The map's leader calls each log node that has no vote back after every heartbeat. One that does not answer is not chosen, and during a change it is swapped after 20 s.

**Test.** `voter_changes::a_spare_that_nobody_can_call_gives_way_to_a_sound_one`.

**Cost.** One small call a second for each spare.
