# Importing a file again made all its filings new

**Found by** a model that tested 0.4.0's console in Chromium.

**How it showed.** 82 unchanged filings were said to have "come or changed".

**Cause.** A put with a later stamp wins, and `since` went by the commit of the winning put.

**Fix.** When a put replaces a row of its own revision, the store compares their contents. If they are the same, the new row keeps the old one's commit, as a moved row does.
A veil can tell two such puts apart, so a filing that has one is new whenever its text is put.

The first comparison of dense rows took in their sketches, which depend on the cell. So once a codebook was trained, an unchanged vector was still new. The simulation of a chain of searches showed it.

**Rejected.** Import could skip what the cluster holds. But the put's stamp must still be saved, or a late copy of an earlier correction would win.

**Test.** `test_only_a_put_that_changes_something_is_new`, and the store's random histories, whose model now compares contents. The outside check no longer demands that such a put is listed.

**Cost.** Such a put reads the old row. If that row is in a run that is still being built, the keyword segment is built twice.

**What remains.** A shard that applies commits of 0.4.0 after the upgrade goes by the new rule. A held search with `since` can then lack an unchanged filing that was put again in those commits.
