# An overtaken batch fails its neighbours while the leader is slow

Open. It costs a retry, and loses nothing.

## Found by
A test of [batches that waited](waiting-connection-undoes-correction.md), with twelve clusters on four cores.

## How it showed
In 2 of 24 runs, a draft and its correction both got 503 for a later request's content, though nothing was saved for their id.

## Cause
A gateway joins batches, and the leader turns the whole submission away if one put was overtaken. The gateway then sends each batch alone, unless the submission
is in doubt. It is in doubt if the leader took over 200 ms, and a copy that was sent another way has not been answered.

## Test
`tests/open_bugs/scripts/overtaken_batch_fails_its_neighbours.py`.

## What failed
Sending every batch that waited alone. After a stall of 150 ms, 9,000 small writers then waited for seconds, and thousands got 503.
On paper, sending each alone despite the doubt. If the copy did land, a batch would be in two commits, and its answer would name only the second.
