# A session with a lost commit was accepted once it was merged with a later one

**Found by** a model that read [the fix for old disks](old-disks-of-most-voters.md).

**How it showed.** A client's write was lost. Its session was merged with one from after the loss, and it was never told.

**Cause.** A merge keeps the larger number. The Python client merges in `advance`, and with each answer that another thread gets.

**Fix.** Numbers jump wherever commits may be lost. The Python client keeps a number that a merge has jumped past, and names it once by itself before its next search, read or write of that index.

Other programs send a list to `POST /v1/sessions/merge`, which checks each. The docs no longer advise taking the larger numbers, and the console takes a session only from a call that carried its own.

**What no fix can cover.** A program that merges by itself sends the very bytes of the later session, which the cluster must accept. A longer form of session would not help a program that takes the larger of three numbers.

**Test.** `test_sessions.py`. `old_disks::a_session_with_a_lost_commit_is_refused_after_a_merge_too` tests the route.

**Cost.** One more request for each index after a jump, or after about two idle hours. One jump in a million after old disks is too short to be noticed.
