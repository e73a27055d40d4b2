# A failed probe ended the gateway

## Found by
A reading of the code that [dates requests](waiting-connection-undoes-correction.md).

## How it showed
With `strace` making a gateway's sends fail with `ENOBUFS` for a second, it logged "cannot date requests" and exited with status 0.

## Cause
The probe returned its first error to the `select!` that serves.

## Fix
It warns once for a run of failures, and tries again. Meanwhile requests only seem older, which can refuse a correction but not undo one.
Each probe first empties its socket, so that a byte left by a failed one can't pass for its own.

## Test
`a_probe_that_fails_ends_nothing_and_vouches_for_nothing` in `dating.rs`. Under the same fault, the gateway now takes the next write.

## Cost
None.
