# A missing copy of `membership` was not written again

**Found by** an independent test that damaged a shard's files 1,356 times. One restart was refused.

**How it showed.** One copy went missing, and the shard restarted and was `ready`. When the other was damaged later, the shard exited at every start.

**Cause.** A missing copy waited for the next save, so that a node which refuses its folder leaves it unchanged. But the file is saved only when the voters change.

**Fix.** A node that has become ready writes both copies if it can't read one.

**Test.** The map's test of foreign and damaged folders now removes each copy in turn. It fails without the fix.

**Cost.** Two small reads at each start.

**What failed.** The first fix wrote it on joining. But a shard joins before it opens its store, so one that refused a newer store had changed its folder. The test of newer formats caught that.
