# A killed import's request outlived the next import's wait

[Stamps](../stamps.md) replaced this fix in 0.4.0.

## Found by
An independent test of the clients.

## How it showed
An import rode out a stall of 30 s and was killed while a proxy held its retry. A correction from the same machine was saved, and
then undone by that request, in 3 runs of 3.

## Cause
After a late attempt, an import doubles the commits that its requests may land in. The next import always waited for the first
figure, 100.

## Fix
An import writes each larger figure into its mark before any request carries it. The next waits for the largest.

## Test
`imports::a_request_that_was_given_longer_to_land_cannot_undo_a_correction_either`.

## Cost
After an unfinished import that met stalls, the next may wait for up to 6,400 commits, about two minutes.

## What failed
An import whose key may write only vectors skipped the wait for texts, rightly, and then removed the mark. An independent test showed the next correction undone.
A mark now lists the indexes that have been waited out, and stays until all three are. The test is `an_import_that_may_write_only_vectors_spares_no_later_one_the_wait_for_texts`.
