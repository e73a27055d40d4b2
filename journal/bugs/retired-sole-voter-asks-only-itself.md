# A sole voter that restarted in its drain asked only itself for a leader

**Found by** one seed of `splits`.

**How it showed.** It had handed over its vote, and showed as down and not as drained, until the map forgot it.

**Cause.** A node finds the leader through its seeds and two notes, which follow its own copy of the map. Raft can be ahead of those. All three then named the node alone, though its log named its successor.

**Fix.** Until it has joined, a log node also asks the members that its own log of the map names.

**Test.** `drains::a_sole_voter_that_is_restarted_before_it_has_noted_its_successor_finds_it`, which puts the old notes back. Killing the voter at 22 moments of its drain did not show the bug. The seed itself no longer replays.

**Cost.** None. It still shows as down for the 5 s in which it asks only its old voters.
