# A seal that the shards kept through a recovery never reached the backup

## Found by
An independent test of the fix for forced recoveries.

## How it showed
After a recovery, a follower said that its seals were current and had no delete. A restore with `--seals-from` then showed a filing that the old
cluster hid.

## Cause
Shards now keep commits that the recovered log has lost. The follower copied the shards' tombstones only if the log's chain of hashes broke, and the
first record after a recovery chains on from the last survivor.

## Fix
The follower also copies them when the log skips numbers.

## Test
`backup::seals::a_seal_that_only_the_shards_kept_through_a_forced_recovery_reaches_the_backup`.

## Cost
One copy of the tombstones after each forced recovery.

## What failed
Nothing.
