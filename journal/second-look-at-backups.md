# A second look at backups and queued erasures

A tester, a model that wrote none of these fixes, tried them on real processes.

**Found, and mended.** Both came with the fixes, and 0.6.0 has neither.

- [A restore over a slow link always lost to the running follower](bugs/slow-restore-loses-to-follower.md).
- [An ordinary edit failed the wait for an erasure](bugs/edit-fails-erasure.md).

**What held.**

- A queued erasure with a shard away. With three replicas, both sealed texts were gone once it had returned, and so was a hold. With two, both waits failed and named the shard, and all was erased after its return.
- At level 7, a backup of 0.6.0 followed and restored by the new program, and the reverse. Each had two followers that were paused in turn, a copy, and a late follower. Every restore, made with no gateway, had every seal.
- A folder that was away and one that refused writes, each for 6 s, and a follower's file that was lost.
- A follower through a recovery that was forced and undone.

**Changed tests.** The encoder's download test was renamed and gained checks. `withheld_rows.rs`, `outages.rs` and `test_lost_erasure.py` only gained some. All are as strict as before.

**Leads.** The changes to migrations and to the model cache were only read.

- `restore --seals-from` or `follow --once` by another path to the backup adds a row to `backup followers` that nobody advances. Its alert fires until the row is removed.
- A follower of 0.6.0 on a copy still shares the original's row.
- A follower that is paused while it holds a folder's lock holds up the others.
- While a lone replica holds up one erasure, a queued one ends no holds.
