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

## Killed in the last wait
An independent test of recorded histories killed the command after its marks had gone, while it waited for a slow shard. The restore was whole, but a second run said
"restore into a new one", and nothing had printed the time from which writers must deliver again.

A second run now knows the backup by [the note on its receipt key](loss-misjudges-inherited-receipt.md), says that it has been restored, and gives that time:
`backup::refusals::a_backup_that_has_been_restored_is_refused_with_the_time_to_go_on_from`. It still exits with 1, since someone who means to go back to the backup must not be told that this was done.
A backup of 0.1.0 that was never followed has no key, and gets the old message.

That message at first gave the backup's time for the seals too. An independent test followed it after a restore from a closed cluster, whose lost seals were older, and a sealed filing was shown.
Both runs now share their closing advice, and the second says what to do if the old cluster was closed, which it can't always know: `a_restored_backup_of_a_closed_cluster_is_refused_with_no_time_for_the_seals`.
