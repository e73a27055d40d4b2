# A spare shard with a full disk blocked a takeover

## Found by

An independent test of failing disks.

## How it showed

The spare was given a dead shard's partition, and began its copy 105 times in 110 s. A second spare with 60 GB free stayed
idle.

## Cause

Spares were chosen by zone alone, and one that was chosen counted as a replica however long it failed.

## Fix

A shard is chosen only if it reports room for the partition and a working disk. One whose copies fail on its own disk for 30
s is replaced, and warns.

## Test

`a_spare_with_no_room_is_passed_over_and_one_whose_disk_fails_is_replaced`, and
`a_spare_whose_disk_is_full_or_fails_does_not_keep_a_sound_one_from_taking_over` in the simulation.

## Cost

A spare on which the partition would fit only within the reserve is not used. It would have had every put refused.

## What failed

Nothing.
