# Forked workers read one another's answers

## Found by
An independent test of the clients.

## How it showed
After a fork, 109 of 2,000 searches returned the hits of another worker's search.

## Cause
The children inherited the parent's open connection.

## Fix
The connections note the process that opened them, and for asyncio the event loop too. Any other opens its own.

## Test
`test_sharing.py::test_forked_processes_get_their_own_answers`.

## Cost
None.

## What failed
Nothing.
