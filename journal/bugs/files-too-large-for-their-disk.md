# A disk that had filled itself could not rewrite its own files

## Found by
An independent test of erasure, as a lead. It then showed on real processes with shard disks of 100 MB.

## How it showed
Puts filled the disks until they got 429, with 9.7 MB free. Half the filings were then sealed. One replica freed nothing, so puts stayed refused, and an erasure waited for 22 MB.

## Cause
A shard refuses puts with at most a tenth of its disk free, and rows are freed only by rewriting their file. Files took no account of the disk's size: each was a checkpoint of 19 MB.
Large disks had a milder form. A file could be 12% of the store, which is more than a tenth of a full disk, so an erasure could lack room there too.

## Fix
A merge makes no file over a 16th of the disk, and a checkpoint is due at half of that.

An independent test of that fix found files of 60 MiB on a 300 MB disk: a replica that caught up applied up to 192 MiB between two looks at its size. So applying now pauses at a 24th of the disk.
After a failed checkpoint it goes on to 192 MiB as before, since the deletes that would make room may be among the commits that wait.

## Test
`a_small_disk_that_has_filled_itself_has_room_to_erase_and_to_free_rows_from_every_file` and `a_replica_that_catches_up_on_a_small_disk_saves_files_that_it_can_rewrite_when_full` in the simulation.

## Cost
A store that takes over half its disk has smaller files: up to 15 large ones in place of 9, which searches each visit. A disk of under 1.5 GB checkpoints more often under heavy writes.
On one of under 4.8 GB, applying waits for a checkpoint sooner.

## What remains
**Open.** A file keeps its size when it is copied from a peer with a larger disk, or was made by 0.2.0. The same test showed both on 300 MB disks. The steps in hand can also make a larger file,
as can a checkpoint that had to wait for room. Such a disk needs more room, and an erasure says how much.

No fix was written. Merges only join files, so splitting one is a new kind of rewrite, and it needs the same free room while the old file stands. Refusing the copy would cost a replica.
`a_full_disk_has_room_to_erase_from_a_file_that_was_made_for_a_larger_one` is expected to fail.

## What failed
Two designs were dropped before any code. Splitting a checkpoint into several files could fill the disk with pieces that no merge may touch yet. Keeping room for the largest file
would refuse puts on a small disk that is half empty.

A further independent test found that a replica which catches up on texts still saves files of 27-41 MiB, where a 16th of its disk is 9-18. Steps that are being built don't count towards the pause. That is open.
