# A voter that was forced by mistake showed as ready

**Found by** a tester, a model, on real processes.

**How it showed.** A recovery was [forced on one of three voters](forced-voter-takes-over.md) out of the others' sight. It was then restarted among them. Status called all three ready, and stopping another stopped the writes.

**Cause.** As the tester read it, a log node saved no era. So after a restart the true map took it for ready, though its Raft groups were those of the forced log.

**Fix.** None of its own. True voters now [stop when they meet a forced one](replaced-log-runs-on.md), so none is ready. They go on once its folder has been emptied.

**Test.** `one_log::mistakes::a_forced_voter_that_restarts_among_the_true_ones_does_not_pass_for_healthy` in the simulation. It was written after that change.

**Cost.** Until then, writes and searches are refused.
