# Deletes stopped when the log nodes' disks had no inodes left

## Found by
An independent test of disks.

## How it showed
After about 77,000 deletes every delete got 503, with 197 of 200 MB free.

## Cause
Raft needed a new file for its next segment, and its reserve held only blocks.

## Fix
The reserve also holds 32 empty files, and a write that finds no room removes one.

## Test
`new_segments_are_made_on_a_disk_with_no_inodes_left`. On real disks, 283,100 deletes in 60 s were all saved.

## Cost
32 inodes, and a listing twice a second. Status still shows only bytes.

## What failed
Nothing.
