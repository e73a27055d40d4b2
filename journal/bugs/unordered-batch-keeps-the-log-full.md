# A log that was full during a handover stayed full

**Found by** `last_copies::a_handover_that_finds_the_log_full…`, which had passed in 0.5.0.

**How it showed.** On disks of 1 MB, each log node kept one file of 600 KB after all its commits were trimmed. The test's last put was refused.

**Causes.** There were two.

1. A put that only one node has room for is stored there, and never ordered. It stays until it expires, which takes an idle index 187 s, and it keeps its whole file. On a disk under 32 MiB that is all the batches.
   Raft's logs then took the rest, so commits stopped and the batch never expired. They need about 1.6 MB on an idle cluster, so that last step takes a disk of a few megabytes.
2. The log is trimmed 1 to 8 s after the second replica returns, once both have checkpointed. In 0.5.0 the handover happened to wait for that. Now it fitted into the room that an older file had left, so the cluster was healthy 4 s before the log had room.

**Fix.** A file takes at most a 64th of the disk. And a batch without deletes that finds the log full waits for the trimming, if every partition has enough ready replicas and the backlog is over 10 s old.

**Rejected.** Having shards checkpoint at once when puts pause, or when they have caught up. A trim point takes two heartbeats to reach the leader, so that would still leave up to 2.5 s of refusals.

**Test.** That one, unchanged, and `a_batch_that_was_never_ordered_keeps_little_of_a_small_disk` in the log's store.

**Cost.** If ready replicas can't checkpoint, a put is refused after 9 s and not at once. Their lag or their own disks usually have it refused before that.
