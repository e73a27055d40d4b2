# A voter that was stopped cleanly waits for one that has crashed since

This is a limit, and the promise now says so. A fix was built, lost writes, and was undone.

**Found by** a tester (a model). Another broke the fix.

**How it shows.** A is stopped, B crashes, and A is started. A majority runs, and nothing is saved until B returns or `trust-disks` is run.

**Cause.** A farewell needs every keeper. [If either would do](stopped-voter-cannot-return.md), A could use it with B, and then again with C and an old disk.

**The attempt.** That proof has only voters in it. So a farewell named up to three shards, each of which granted it to one process. With most of them, C alone was enough. The model, which lacks `trust-disks`, found no fault.

**Why it failed.** With C paused, A and B go on by `trust-disks`, which asks neither C nor the shards. B is then paused, C wakes, and A returns with an old disk. The shards grant the first farewell, and A and C overwrite confirmed writes and seals.

Telling the shards would not close this. They may be out of reach along with C, and `trust-disks` exists for when a site is. C, those shards and A's old disk then get the same messages as if B had merely crashed.
So waiting for B is the only safe rule.

**Test.** `tests/bugs/fixed/stopped_voter_waits_for_crashed_one.py` requires the wait, and then recovery by `trust-disks`. `one_log::a_farewell_is_void_once_its_voter_has_gone_on_by_an_operators_word` plays the loss.
