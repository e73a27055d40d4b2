# A backfill without watermarks showed a revision that an imported seal covered

## Found by
A tester (a model), who turned a documented limit of 0.4.0 into a script.

## How it showed
An empty cluster imported a `--through` seal and closed. One writer's current watermark opened it. Another, which sent none, then delivered the sealed revision, and a search found it.
The other way round, one put from a writer that was behind could close a serving cluster.

## Cause
The cluster inferred from watermarks whether history was being delivered again.

## Fix
A [refill](../seals-without-guesses.md#refilling) lasts until an admin ends it. Meanwhile a put that matches an ended seal is stored under a doubt. The state is part of the version that a
batch is screened by, so no race lets a put past it. No put closes the cluster.

## Test
`refills::only_during_a_refill_…`, `backup::late_writers`, the sequencer's `refills` tests, and `tests/bugs/fixed/replay_shows_sealed_revision.py`.

## Cost
A new filing in a docket with an ended seal waits for an admin if it comes during a refill. Each keyword batch then asks the log for the ended seals.
