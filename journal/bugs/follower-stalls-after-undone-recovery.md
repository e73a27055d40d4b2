# A follower saved no more seals once a mistaken recovery was undone

**Found by** a tester, a model, on e40569fe.

**How it showed.** It ran on in silence, and a new seal was not in the backup 45 s later.

**Cause.** It had seen the forced log. So it took no map of the true log's lower version, and no leader without the forced log's mandate.

**Fix.** Once its barriers show an earlier era than they did, it connects and starts anew, as a restart would.

**What failed.** Taking the map of the barrier's leader, whatever its version, was not enough: the script still showed the stall.

**Test.** `tests/bugs/fixed/follower_stalls_after_undone_recovery.py`.

**Cost.** One more barrier a second for each follower.
