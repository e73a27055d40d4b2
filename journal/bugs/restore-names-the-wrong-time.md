# A restore named a time that lost puts, or seals

## Found by
An independent test of the operator's tools.

## How it showed
The runbook had the writers go back to the time that `restore` printed. With a follower that was days after the backup's puts, and their next
watermark hid the hole. And a backup of a closed cluster claimed seals up to the present, so its restore was opened with a sealed filing shown.

## Cause
The command printed only how far the log had been read for deletes. The backup did not record a closure.

## Fix
`restore` prints a second time, up to which all three indexes were complete, and the runbook gives the writers that one. The seals file records
whether the cluster was closed, and the commands then say so in place of a time.

## Test
`backup::age::a_restore_tells_the_writers_to_go_back_to_the_slowest_watermark_and_not_to_the_last_seals`, and
`backup::seals::a_backup_of_a_closed_cluster_does_not_claim_that_its_seals_are_whole`.

## Cost
Two more barriers in each of a follower's rounds.

## What failed
A closed cluster knows when it was closed, and not how far back its loss goes, so the backup can't name that time.
