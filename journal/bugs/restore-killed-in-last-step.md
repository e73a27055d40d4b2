# A restore that was killed in its last step could not be run again

## Found by
An independent test of the operator's tools.

## How it showed
Killed while it read the old cluster's last seals, the same command was refused with "already holds documents", in 3 runs of 3.
A filing that had been sealed during the restore stayed shown.

## Cause
The restore removed the mark by which a second run knows it, and opened the old receipts, before it fetched those seals.

## Fix
The last seals come first, then the receipts' keys, and the marks go only when all of that is readable.

## Test
`backup::meanwhile::a_restore_that_is_killed_while_it_fetches_the_last_seals_can_be_run_again`.

## Cost
If the old cluster is lost during the restore, the restore stays unfinished until it is run again with `--accept-missing-seals`.

## What failed
Nothing else was tried.
