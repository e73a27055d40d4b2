# Each late follower added a copy of all deletes

**Found by** a tester, a model, on e40569fe.

**How it showed.** Three runs of `backup follow --once` took a backup from 100,000 deletes to 400,000.

**Cause.** Once the log had dropped its records, a follower stored the shards' whole lists beside the earlier ones.

**Fix.** It reads the backup's deletes and facts first, and stores only those that it lacks. What a damaged file had is copied again.

**Test.** `a_late_follower_stores_only_the_deletes_that_the_backup_lacks`.

**Cost.** Such a follower reads those files once more, and keeps 24 bytes for each delete in memory while it copies.
