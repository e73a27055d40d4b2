# An import succeeded although the cluster had lost its batches

**Found by** the tester, a model, of the clients of 0.5.0.

**How it showed.** The cluster returned from an outage with old disks. The import ended with 0, and 6,000 of 10,000 filings were missing.

**Cause.** After an unanswered request, the loader took a new session without sending the old one. It also kept only its newest commit, which a batch under way could move past a lost one.

**Fix.** Every commit that the loader is given is the session of a later request. The import ends by sending those that are left.

**Test.** `a_load_has_the_cluster_vouch_for_each_of_its_commits`.

**Cost.** One empty write at the end for each batch that was under way at once.
