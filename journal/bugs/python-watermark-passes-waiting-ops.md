# A writer's call that timed out in line lost its ops

## Found by
An independent test of the clients.

## How it showed
With a heartbeat in flight, an `AsyncWriter.write` of a delete and an edit timed out. The next watermark was saved without them, so a search with a
limit of 1 s showed the filing that was to be sealed.

## Cause
The call waited for the writer's lock before it queued its ops. The blocking writer's lock was not fair either, so later watermarks could go ahead of
a waiting thread.

## Fix
A call takes a place in line, with its ops, before it waits. Each turn first takes over the ops of every place up to its own, and turns are served in
the order of the places. The async writer takes its place when it is called, not when its coroutine starts, because
`asyncio.wait_for(..., 0)` cancels a task before any of its code has run.

## Test
`test_sharing.py::test_a_call_that_is_cancelled_in_line_keeps_its_ops` and `…_before_it_starts_keeps_its_ops` failed before. The test of threads beside it passes on the old code too, as an
unfair lock can't be made to misbehave on demand. It guards the new line.

## Cost
None.

## What failed
Putting the ops straight into the unsaved queue was the first idea. Then one call's `discard()` could take a waiting call's ops, and that call would
return as if they were saved.
