# A shard caught up several times slower than its thin link allowed

**Found by** [the simulation](../simulated-stories.md#catching-up-over-a-thin-link).

**How it showed.** Six batches that take 4 s at 0.5 Mbit/s had not arrived after 24 s.

**Cause.** The shard asked another node whenever the awaited one was sending nothing, though that one's reply only stood in line behind the others'. It made 29 calls for the six batches.
Its heartbeats then came late, so it also asked every voter for a barrier four times a second.

**Fix.** It asks no further node while a reply is arriving from any that it has asked, and waits twice as long for each further one. While those barriers fail, it tries one a second. The same batches take 8 calls.

**Test.** `thin_links::a_restarted_shard_gets_many_batches_from_five_log_nodes`.

**Cost.** If two of a batch's holders are silent, the third is asked 80 ms later.
