# A missing manifest made a store delete its segments

**Found by** a review of the store's code, and then shown on a cluster with one replica.

**How it showed.** The shard started once while `store/keyword/manifest` was elsewhere, as after a file system's repair or an unfinished copy of its folder. It removed
the index's segments. With the manifest back, the only copy was gone, and every search got 503.

**Cause.** No manifest meant no checkpoint yet, so the segments passed for what a crash had left of the first one.

**Fix.** An empty manifest is saved before an index's first segment. Segments without one are then always damage, and damaged files stay until a peer or the log can replace them.

**Tests.** `segments_outlast_a_manifest_that_is_missing_for_a_while` fails without the fix. `a_power_loss_in_the_first_checkpoint_is_not_taken_for_damage` guards the other side.

**Cost.** One more small write in an index's life. An interrupted copy from a peer is now logged as damage before it starts again.

**A wrong turn.** The empty manifest was first saved at the start of a checkpoint, if anything had been applied. The first commit could be applied just after that test, and get a segment without one.
