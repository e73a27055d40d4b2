# A held-up draft with `land_within` undid another writer's correction

[Stamps](../stamps.md) replaced this fix in 0.4.0.

## Found by
An independent test of [the check of held-up batches](held-up-draft-regressions.md).

## How it showed
A draft with `"land_within": 100` had its body held up for 3 s. Another writer's correction was acknowledged meanwhile. The draft got 200, and replaced it.
The same happened through the Python client and through `tidemark import`, when each was killed while a proxy held the end of its batch.

## Cause
Such a batch was spared both checks, of overtaking and of a gateway's pause. Its last commit protects only a writer that waits for that
commit, and 100 commits of an idle index take over 12 s.

## Fix
The exception is gone: every batch whose puts can replace others is checked.

A client that is still running sends a refused batch again, and that copy wins. Its call had not returned, so it is the later of two writes.

## Test
`late_calls::a_held_up_batch_undoes_no_correction_though_it_is_within_its_last_commit`, and `paused_gateway::nor_does_one_that_is_still_within_its_last_commit`.

## Cost
The clients' batches now pay what others do: a look-up after a late body, a read of the log after an election, and 503 for a second after a
gateway's pause. Each 503 costs a client about 2 s.

## What failed
At first api.md was narrowed to state the exception, which left the loss as it was.
