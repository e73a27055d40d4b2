# After a restart of the voters, a finished seal's last call gets 404

**Found by** the simulated stories, in one of 350 seeds.

**How it shows.** A `--through` seal has ended its sweep, and has one call left, to name values in doubt. Most voters restart. That call then says that a forced recovery may have lost the seal.
The seal holds, and making it again succeeds.

**Cause.** Any step of the log sends a cursor back to its order's sweep. The last cursor does not name its order, and an ended one can't be found by its filter.

**Fix.** There is no last call any more: [a rule withholds other spellings](../rules-withhold.md), and stands after its sweep.

**Test.** `tests/bugs/fixed/restart_disowns_finished_seal.py`.
