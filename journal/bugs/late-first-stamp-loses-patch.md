# A new client's patch lost to a put from before it began

**Found by** a model that read why `no_field_goes_back_while_nodes_fail` had been changed.

**How it showed.** A client's first stamp came late, and its patch was reported as lost to the put that had made the filing.

**Cause.** A late stamp was set back by the most commits that its delay can hold. An idle index makes a twelfth of those, and a new client knows no commit to stop at.

**Fix.** It [asks a gateway](../puts-that-name-their-start.md) for the commit at which it began.

**Test.** `test_a_new_clients_late_stamp_is_above_what_was_confirmed_before_it_began`, which failed before the fix, and `a_late_writer_is_told_the_commit_at_which_it_began`. `no_field_goes_back_while_nodes_fail` has its first workload, and allows no loss.

**Cost.** One more request for a stamp that is over 0.5 s late.
