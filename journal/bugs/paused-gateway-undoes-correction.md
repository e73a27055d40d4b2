# A batch that a paused gateway had kept undid a correction

[Stamps](../stamps.md) replaced this fix in 0.4.0.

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

The network can hold up a body as well. A gateway notes the newest commit when a request's head comes. If the body then takes over
20 ms (1 ms for each kB, up to a second, for a large one), it looks whether any of the puts' revisions has been put since.
The shards answer for the commits that they have applied, and the log's batches for the rest. If so it answers 503 and saves nothing.
[The log's leader](cut-gateway-undoes-correction.md) now checks too, and a batch's own retry no longer gets it refused.

## Test
`paused_gateway::a_batch_that_waited_through_a_pause_undoes_no_correction`, which starts the pause at each millisecond of a write, and
`late_calls::a_batch_whose_body_was_held_up_replaces_only_what_came_before_it`,
`a_held_up_batch_is_judged_without_waiting_for_a_lagging_index` and `a_slow_body_may_correct_a_put_that_was_acknowledged_just_before_its_head`.

## Cost
After a pause, one second of 503 for such batches. A gateway whose threads are starved for a second counts as paused.

A slow body costs one look-up in the shards, and a read of the batches that were saved since its head and are not applied yet. It gets
503 if that fails or takes 5 s. A put that another gateway saved up to 40 ms before the head, unless the batch's session covers it, or a
move between codebooks, can also cause a 503. The shards' answer gains
each put's commit.

## What can't be fixed
Take two runs with a batch A that has no `land_within`, and a correction B at the same revision.

1. A proxy keeps the whole of A. The writer sends A again, then B. The proxy passes A on.
2. The writer sends A, then B, and then A again, to take the correction back.

The cluster gets the same bytes at the same times in both. The first must end with B, and the second with A, since the later of two
equal revisions wins. So no server is right in both. Remembering batches' hashes and refusing a repeat fails the second run, which
the released documents allow. Only the writer can tell the runs apart, and `land_within` is how it does. The script
`kept_batch_undoes_correction.py` shows the first.

A second reading of this argument found no gap. The script's requests are those of the second run, byte for byte, and a proxy opens
connections of its own, so not even their age differs. The same holds for a request that waits whole in a socket through a pause of under a second.

## What failed
A default last commit, counted from the one that the gateway last heard of, was dropped on paper: an idle index makes 8 commits in
2 s, and a healthy write to a busy one may need more than that. A check at the request's start alone would miss a pause during the
write.

At first only the shards were asked, and an independent test broke that with a lag of 3 s. A short delay was let through unchecked.
After a long one the look-up waited out the lag, and missed a correction made during that wait. Repeating it can't help, since the
shards are always one lag behind. The head was also dated by the last barrier alone, which trails the gateway's own
acknowledgements, so a lone writer's correction got 503. Those and the batch's session now count too.

Refusing every slow body would shut out writers on thin links. Saving the batch and dropping only its overtaken puts would let an
earlier commit win over a later one.

A later check of a record found [another way](cut-gateway-undoes-correction.md): a cut between a gateway and the log.
