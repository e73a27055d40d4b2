# A store without conditional writes could lose a backup's seals

**Found by** a model that read the docs, where it was a stated limit.

**How it showed.** By reasoning: after `NotImplemented` a follower sent plain writes, and [a late one](late-s3-write-unseals.md) undoes those after it.

**Cause.** The fallback itself.

**Fix.** It is deleted. Such a store is refused before the copy begins, and its backups can still be read.
A store that takes `If-Match` and ignores it is not detected.

**Test.** `a_store_with_no_conditional_writes_is_refused_and_its_backups_can_still_be_read` replaces the test that asked for the fallback.

**Cost.** Two small requests for each new backup. Users of such a store need a folder or another store.
