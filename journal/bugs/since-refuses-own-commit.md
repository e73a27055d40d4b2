# After a leader was cut off, `since` and `changes` disowned a commit that the last answer gave

**Found by** a tester, a model, on e40569fe, in a record of clients.

**How it showed.** A leader was cut off for half a second. A saved search then got 400 for its own session, and `changes` listed the whole index as `unknown_since`.

**Cause.** Both compared the number with their barrier's newest commit. A shard can serve a commit that only the leader has applied, and a barrier that misses the leader shows less.

**Fix.** Between the commits of its terms and its ceiling a barrier can't tell, so they pass another, and end with 503 at the deadline.
`check_open_through`, which keeps holds off a closure's commits, had the same comparison. It now asks how far the terms reach. That fault was known only from reading, and has no test of its own.

**Test.** `barriers::tests::a_barrier_that_misses_the_leader_cannot_judge_the_commits_up_to_its_ceiling`.
