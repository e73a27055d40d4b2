# A batch that a paused gateway had kept undid a correction

## Found by
An independent test of the known leads.

## How it showed
One gateway was stopped for 2 s. A plain HTTP client timed out, sent its batch through another, and then corrected the filing at
the same revision. When the first gateway woke, the old text came back, in 15 tries of 15.

## Cause
The later of two equal revisions wins, and a batch without `land_within` carries nothing that dates it.

## Fix
A gateway notices a gap of a second in a timer of its own. It then takes no further step with any batch that has puts and no
`land_within`, whether in its handler, in the queue or on its way to the log, and answers 503. Requests that waited in the sockets
look new, so it does the same to those that it reads in the next second. Deletes alone are taken as always.

## Test
`paused_gateway::a_batch_that_waited_through_a_pause_undoes_no_correction`, which starts the pause at each millisecond of a write.

## Cost
After a pause, one second of 503 for such batches. A gateway whose threads are starved for a second counts as paused.

What remains has no fix on the server while the later put wins. A batch that a proxy or the network kept back has the same bytes,
and arrives in the same way, as a writer's wish to go back to the earlier text. The same holds for a pause of under a second with
a writer that waits even less, and for one that begins between the last check and the order's leaving the machine. Only the writer
can tell them apart, and `land_within` is how it does.

## What failed
A default last commit, counted from the one that the gateway last heard of, was dropped on paper: an idle index makes 8 commits in
2 s, and a healthy write to a busy one may need more than that. A check at the request's start alone would miss a pause during the
write.
