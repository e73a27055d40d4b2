# A disk that edits had filled was never freed

## Found by

An independent stress test.

## How it showed

A burst of edits filled two 500 MB disks that held 53 MB of live rows. 100 s later nothing had been freed, every put got 429, and after a restart no shard became ready.
Ending a hold that had filled one replica's disk did nothing either.

## Cause

A circular wait. An index learnt of the floor and of ended holds only by applying commits. Applying waited for a checkpoint, the checkpoint for room, and room
for merges that could drop only what had expired.

## Fix

Sealing runs ahead of applying and never waits, so it follows the floor and the holds too. When a checkpoint fails, the index adopts them, up to its applied commit. An index that
merely lags does not, so searches pinned to its recent commits are not disturbed.

A merge also needs room, and a trickle of small checkpoints could take the last byte. So a checkpoint of new rows leaves enough to rewrite a file that has
many dead rows, up to a twentieth of the disk. It does so only for a merge that needs nothing but expiry or the end of a hold: the deaths are saved already, the index as a whole is over its
limit of garbage, and the result fits. Deletes alone are always saved; those behind an unsaved put wait with it for that merge.

## Test

`a_store_whose_edits_have_filled_the_disk_frees_what_has_expired_since_it_last_applied` in the store's tests, which failed before the fix.
`edits_that_fit_the_disk_are_saved_when_no_merge_can_come_before_them` failed with the first rule for keeping room.

## Cost

A replica with dead rows stops saving puts with up to 5% of its disk free. A disk that is too small for its live rows still needs more room.

## What failed

The first fix only adopted the floor. Its test left 20 kB free and still ended with a full disk, which led to the room that is now kept.

That room was at first kept whenever any one file had many dead rows, even rows whose deaths were in the very checkpoint that it refused. An independent test of the fix
showed the new circular wait: with 30 MB free, 25 MB of edits were never saved, nor any delete after them, and puts got 429 even after a restart.
