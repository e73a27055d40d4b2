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

## Test
`a_small_disk_that_has_filled_itself_has_room_to_erase_and_to_free_rows_from_every_file` in the simulation.

## Cost
A store that takes over half its disk has smaller files: up to 15 large ones in place of 9, which searches each visit. A disk of under 1.5 GB checkpoints more often under heavy writes.

## What remains
Existing files keep their size. One step of applying can still make a larger file, as can a checkpoint that had to wait for room. Such a disk needs more room, and an erasure says how much.

## What failed
Two designs were dropped before any code. Splitting a checkpoint into several files could fill the disk with pieces that no merge may touch yet. Keeping room for the largest file
would refuse puts on a small disk that is half empty.
