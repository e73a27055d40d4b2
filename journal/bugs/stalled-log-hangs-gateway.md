# A stalled reader of its log hung the whole gateway

## Found by
An independent test of the system's assumptions.

## How it showed
With standard error a pipe that nobody read, ten batches of 500 deletes filled it. Searches and `/readyz` then got no answer.

## Cause
Each line was written by the thread that logged it, which also served other requests.

## Fix
One thread writes. Whoever logs waits for the line, but for at most 250 ms, and not at all while the output is behind.
Up to 64 MiB queue. Past that, lines are dropped, and an error gives their number.

## Test
`a_stalled_reader_stops_nobody_and_misses_nothing` in the command's own tests.

## Cost
A switch of threads for each line.

## What failed
Two designs were dropped. A plain background writer loses the last events at a kill. Polling the descriptor before each write
does not help with a file on a disk that hangs.
