# A shard with an unreadable sector stayed ready

## Found by

An independent test of failing disks.

## How it showed

One sector under a segment gave EIO. Scrubbing warned once a round, and the shard went on counting as a copy. After a restart
and the loss of the other disk, 3,000 acknowledged filings had no readable copy.

## Cause

Every failed read was an I/O error, and those were all taken to leave the store sound. A log node likewise counted a batch
that it could not read as held, and one unreadable copy of `membership` stopped a start.

## Fix

The disk layer marks reads that the device could not carry out. A shard that meets one stops serving, reads the file again,
and copies a peer unless that works. While it has no peer it keeps reading, so a volume that returns costs no data. A log
node fetches an unreadable batch again, and either copy of `membership` mends an unreadable one.

A log node still exits at a start if it cannot read a file of batches or of Raft. It then counts as down, which is true.
Skipping the file would drop sound batches whenever a volume was away for a moment.

## Test

`bad_disks.rs` in the simulation has the three cases of a shard.
`an_unreadable_batch_is_not_held_but_is_kept_in_case_that_passes` has the log's.

## Cost

A single failed read closes the store for a second or more. A partition's only replica stops serving at a bad sector, as it
does at wrong bytes.

## What failed

The first plan was to call such a read damage everywhere. Reading on showed what an outage of a volume would then do: a sole
log node would delete its only copy of each batch that it was asked for, and a sole replica would wait for a peer for ever.

The fix at first waited for the very file to become readable. An independent test of the fix had a running merge replace that file after one passing error, and an only replica
then waited until it was restarted. A file that is gone now ends the wait too (`an_unreadable_file_is_not_waited_for_once_a_merge_has_removed_it`).
