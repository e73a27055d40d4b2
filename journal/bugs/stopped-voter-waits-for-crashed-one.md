# A voter that was stopped cleanly waited for one that had crashed since

**Found by** a tester (a model).

**How it showed.** A was stopped, B crashed, and A was started. A majority ran, and nothing was saved.

**Cause.** A farewell needed every keeper. [If either would do](stopped-voter-cannot-return.md), A could use it with B, and then again with C and an old disk.

**Fix.** That proof has only voters in it. A farewell now names up to three shards, each of which grants it to one process and remembers that in memory. With most of them, keepers that make a quorum with A are enough.
An earlier successor then either asked those shards too, or was heard by one of these keepers.

If most of those shards have restarted since the stop, the proof applies again, and A waits for B or for `trust-disks`.

**Test.** `one_log::arbiters` in the simulation, `farewells_are_safe` in the model, and `tests/bugs/fixed/stopped_voter_waits_for_crashed_one.py`.

**Cost.** A stop calls up to three shards, beside its call to the voters.
