# A forced recovery stopped every shard, and their advice destroyed the only copies

## Found by
An independent test of the known issues.

## How it showed
The surviving voter had been down for 8 s longer than the others, with nothing written. After the recovery every search got 503, and both
replicas advised emptying their folders. The log was trimmed, so that lost all 100 filings, in 3 runs of 3.

## Cause
An idle index commits eight times a second, so the shards were ahead of the survivor. The log used their numbers again, the hashes differed, and
a shard with another history waited for ever. Its message did not ask whether anything could refill it.

## Fix
The log [resumes at a higher number](../../docs/internals/forced-recovery.md), and a partition goes on from its furthest replica, which the others
copy unless they are in the same state. So writes and seals that the shards had are kept, however old the survivor is. An `at`, session or hold that
names a lost commit is refused. Gateways need no restart, since no number goes back. A shard that still finds another history says to keep its folder.

## Test
`forced_recovery::shards_that_are_ahead_of_the_survivor_keep_what_they_have_and_lost_numbers_are_refused`, with a survivor 8 s and 150 s behind, and
`a_replica_that_is_behind_the_others_copies_them_even_if_it_returns_late`.

## Cost
Every shard opens its files twice after a recovery, and a replica that differs from the chosen one copies the whole partition. A partition waits 10 s for
a replica that is down. The sequencers' format is now 3.

## What failed
Three designs were dropped before any code:
- Taking the shards back to the survivor's last commit works only while they keep it, for 60 s, and throws away seals that they have.
- Filling the gap with empty commits takes 700,000 of them for each day that the survivor was down.
- Skipping to a multiple of 2^40 would make the skip easy to recognise, but the document table's fast path needs births that fit 32 bits.

If a codebook directive was among the lost commits and only some partitions had applied it, their codebooks stay [out of step](hint-from-another-codebook.md).
