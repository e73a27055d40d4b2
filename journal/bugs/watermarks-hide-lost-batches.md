# After a forced recovery, watermarks hid lost batches

## Found by
An independent test of the known issues.

## How it showed
Two of five log disks survived a power cut while the keyword index was applying 8 s late. Corrections from well before the cut were gone, yet the
writer's watermark stood at the cut, and a search with `max_staleness_ms` was answered.

## Cause
A watermark is in Raft's state, and its batch is not. And the writer's next watermark would have covered the gap in any case, as it did for lost commits.

## Fix
The resumption works out how far the index is whole, and the command prints that. The loss counts as a writer named `forced-recovery`, with that time as its
watermark, until each writer has gone back behind it or an admin runs `tidemark staleness accept-loss`.

## Test
`forced_recovery::watermarks_do_not_hide_lost_batches_and_a_writer_that_goes_back_makes_up_for_them`.

## Cost
Every recovery does this, since none can know that it lost nothing. If the surviving log knows of no writer, the loss counts only until the opening.

## What failed
Setting the writers' own watermarks back was dropped before any code: their next ones would undo it.
