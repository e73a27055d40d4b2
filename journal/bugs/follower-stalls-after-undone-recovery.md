# A follower saved no more seals once a mistaken recovery was undone

**Found by** a tester, a model, on e40569fe.

**How it showed.** It ran on in silence, and a new seal was not in the backup 45 s later.

**Cause.** It took only maps of a higher version. It had the forced log's, in which the shards were down, and the true log's version was lower.

**Fix.** It takes the map of the leader that its barriers name, whatever the version.

**Test.** `tests/bugs/fixed/follower_stalls_after_undone_recovery.py`.

**Cost.** One more barrier a second for each backup command.
