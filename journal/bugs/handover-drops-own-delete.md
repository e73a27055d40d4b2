# A handover left out a delete that another index had too

**Found by** a tester (a model), with `handover_drops_own_delete`.

**How it showed.** After a recovery, the dense index's `deleted_revision` was null for a delete that it had confirmed.

**Cause.** The replica compared its delete with the highest of any index at its peer.

**Fix.** A standing gives each index's own deleted revision, and the comparison uses that.

**Test.** `last_copies::an_index_gets_back_its_own_delete_though_another_index_has_the_same`.

**Cost.** Three more numbers in each standing, within protocol 9.
