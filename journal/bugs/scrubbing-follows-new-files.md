# A round of scrubbing never ended under steady writes

## Found by
A tester, which was a model, slowed the reads of a shard that took writes.

## How it showed
Damage to a tombstones file went unseen for minutes.

## Cause
Scrubbing took the next path in order, and a new segment was always next.

## Fix
A round's list is fixed when it begins. Files that have gone cost it no turn. Opening verifies everything, so a restart skips nothing.

## Test
`scrubbing_reaches_the_cold_files_although_a_segment_is_saved_after_each_of_its_steps` in the store.

## Cost
None known.
