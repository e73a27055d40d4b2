# A session from another cluster failed every call, for good

## Found by
An independent test of the runbooks, and one of views across restores.

## How it showed
- A cluster that was filled from the source took over an address. A running Python client then got 400 for every search.
- A backup was restored twice, the second time on slow clocks. The first one's sessions got 400. With both clusters' clocks in 1970, its `at` got other hits.

## Cause
Clients never gave up a session that was above the cluster's commits. And only the new cluster's clock set a restore's numbers, so with that
clock before the backup's time, every restore got the same ones.

## Fix
- The refusal has `unknown_session`. The Python client and the console report it once, and start a new session.
- A restore goes by the later of the cluster's clock and that of the machine which runs it. If both are before the backup's time, it draws its numbers at random.

## Why such a session is still refused
The first test wanted it to ask for nothing. But an answer's session is never lower than the one sent, and clients keep the larger. The foreign
number would hide every later one, and the client would silently stop seeing its own writes. That is a wrong answer in place of a refusal, so
the test now requires the refusal and its mark. An old `at` from above also gets 400, not 410: no cluster can tell it from one that was made up.

Two restores whose clocks are all wrong, yet after the backup's time, can still get the same numbers. They must agree to within a second for each
million commits that the first has made.

## Test
`test_sessions.py`, `a_session_from_a_restore_on_a_faster_clock_is_refused_as_unknown`, and the unit tests of `restore.rs`.

## Cost
One more field in errors.
