# A restored cluster reported less staleness than its source

## Found by
Independent tests of the operator's tools and of the known issues.

## How it showed
| On the old cluster | There | Restored |
| --- | --- | --- |
| A filing missing from the token store | 25,689 ms | 424 ms |
| A writer behind, with a clock that is ahead | 301,040 ms | 1,048 ms |
| A writer an hour behind, removed during the copy | An hour, at the backup's commits | About 1,050 ms |

## Cause
A backup was dated by its commits' stamps alone, and its writers were read only after the copy.

## Fix
A backup records for each index the time from which its staleness counted: with the writers' leads, the oldest missing filing and
clocks that were set back. Its writers are read before the hold, under it and at the end. If an index lacked a filing that its
watermarks do not explain, the writers' return does not end the backup's age: only an admin does.

## Test
`backup::age::a_restored_index_is_no_fresher_than_it_was_for_a_missing_filing_or_a_writers_clock` and
`a_writer_that_is_removed_during_the_copy_is_awaited`.

## Cost
Backups have format 3. More restores need `staleness accept-backup`.

## What failed
Dating the backup rightly was not enough. A restored filing is missing only since the restore, so the first watermark would have
brought the understatement back. Backups of formats 1 and 2 hold neither the leads nor the times, so they [count as of any age](old-backups-understate-staleness.md).
