# A proxy's second copy of a finished import's write undid a correction

[Stamps](../stamps.md) replaced this fix in 0.4.0.

## Found by
An independent check of recorded histories.

## How it showed
A proxy sent one write on twice. One copy was answered, and the import ended. A second import corrected the filing at the same revision. The slow copy then got 200,
and brought back the first text, against import.md's promise for a finished import.

## Cause
An import waited out a request's last commit only if it had seen that request fail. No gateway can tell [a kept copy](late-batches-that-still-win.md) from a new request.

## Fix
Every import ends by waiting until each index that it wrote to has reached the last commit that any of its requests named.

## Test
`imports::no_copy_of_an_answered_request_lands_once_its_import_has_ended`. On real processes the slow copy now gets 503, in 3 runs of 3.

## Cost
Every import takes 100 commits longer: about 2 s, and up to two minutes after a stall or on a slow link. Its filings are searchable meanwhile. If an index fails during
that wait, the import fails too, and says to run it again.

## What is left
A copy can still undo a correction that is saved while the import runs. The Python client makes no such wait, which would cost each write 2 s.
