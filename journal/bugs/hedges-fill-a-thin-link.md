# A shard caught up several times slower than its thin link allowed

**Found by** [the simulation](../simulated-stories.md#catching-up-over-a-thin-link).

**How it showed.** Six batches that take 4 s at 0.5 Mbit/s had not arrived after 24 s.

**Cause.** The shard asked another node whenever the awaited one was sending nothing, though that one's reply only stood in line behind the others'. It made 29 calls for the six batches.
Its heartbeats then came late, so it also asked every voter for a barrier four times a second.

**Fix.** It asks no further node while a reply is arriving from any that it has asked, and waits twice as long for each further one. While those barriers fail, it tries one a second. The same batches take 8 calls.

**Test.** `thin_links::a_restarted_shard_gets_many_batches_from_five_log_nodes`.

**Cost.** If two of a batch's holders are silent, the third is asked 80 ms later.

## It came back

In 0.6.0 the three indexes began to fetch at the same moment. The first 8 KB of any reply took 131 ms, so at 80 ms nothing was arriving yet, and the shard asked again: 13 calls, and 332 KB in 7.9 s with more on the way.
A request can't be taken back once its reply is in the socket, and the heartbeats waited behind those copies.

No timer can tell a thin link from a dead peer. So a late fetch first makes an empty call to every log node, and asks for a second copy only if one of those is answered while the first reply has still not begun.
That adds one round trip to a fetch from a failed node. The test is unchanged.
