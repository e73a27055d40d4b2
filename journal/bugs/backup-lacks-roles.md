# A restored cluster searched by the default fields

**Found by** a model that read the docs' list of limits.

**How it showed.** After a restore, `ti(wade)` found nothing and no cited case came first, if the old cluster had given those roles to other fields.

**Cause.** The roles are in the keyword sequencer's state, and a backup did not copy them.

**Fix.** The seals file has them, so a follower keeps them current. A restore gives the new cluster each role that it still has at its default.
Waivers stay out: without one, staleness is only reported higher.

**Test.** `backup/roles.rs` among the cluster's tests.

**Cost.** The backup's format is 7, which 0.4.0 can't read. A backup of an earlier format gains the roles once it is followed.
