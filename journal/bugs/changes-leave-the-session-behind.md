# A read was older than the `changes` or the receipt before it

## Found by
A tester, a model, on e40569fe.

## How it showed
Behind a balancer, Python's `changes` listed a revision, and the next `read` gave the one before, for over half of 100 edits. A search could likewise lack a hit that a receipt had just shown.

## Cause
Those answers, and that of a new hold, had no `session`.

## Fix
They have one, which Python and `mcp` take up. A receipt's has 0 for commits of another history, which the cluster would refuse.

## Test
`test_every_answer_that_shows_a_commit_advances_the_session`, in `python/tests/test_sessions.py`.

## Cost
The next read may wait for a gateway that trails.
