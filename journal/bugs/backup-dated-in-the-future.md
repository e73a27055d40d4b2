# After the log's clocks were ahead, a backup claimed seals that it lacked

## Found by
An independent test of the operator's tools.

## How it showed
The log nodes' clocks had been an hour ahead. `restore` then said to seal again all after a time that had not come, so a later seal was
skipped and its filing shown. A backup 20 s old counted as 1,175 ms stale. Both happened in 3 runs of 3.

## Cause
Commit times never go back, so they stay ahead once the clocks are corrected. The backup took them for the time of day.

## Fix
A backup also notes its command's own clock, read before it asks for the commits. The earlier of the two counts, for its seals and its age.

## Test
`backup::age::a_backup_is_not_dated_in_the_future`.

## Cost
A command whose clock is behind makes a backup seem older than it is.

## What failed
Nothing else was tried.
