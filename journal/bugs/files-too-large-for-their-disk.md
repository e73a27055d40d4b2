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

## Files that were not made for their disk
That fix left three ways to get a large file: a copy from a peer with a larger disk, a file of 0.2.0, and one large checkpoint. A replica that caught up on texts saved files of 27-41 MiB where a 16th
of its disk was 9-18, because steps that are being built don't count towards the pause. In the simulation, a 3 MiB disk refused puts with 0.3 MB free, and its erasure then waited for 988,512 bytes.

0.4.0 makes four changes.

| Change | What it covers | Test |
| --- | --- | --- |
| The reserve is at least the room to rewrite the largest file, plus a quarter of the usual margin | A disk that fills after it got the file. Resplitting waits for more room than puts do, so it is covered too | `a_full_disk_has_room_to_erase_from_a_file_that_was_made_for_a_larger_one` |
| A checkpoint is split into files of a 16th of the disk | Catching up, and a checkpoint that had to wait | `a_large_checkpoint_makes_files_that_its_disk_can_rewrite_when_full` |
| An erasure passes over a file that does not fit, and needs room only for what a file keeps | One large keyword file used to keep sealed content in all later files, and in both other indexes | `with_no_room_on_any_disk_one_of_two_replicas_never_gives_up_a_file_but_erases_all_that_it_can` |
| A file that still does not fit is built in memory, and takes the old one's place while the store is closed | A disk that is already too full, and a small third replica, whose lack of room stops no puts | `three_replicas_that_are_already_too_full_replace_their_files_in_turn_while_searches_go_on`, `a_shard_that_loses_power_between_the_old_file_and_the_new_copies_a_peer` |

The quarter keeps the reserve of a full disk with its own files as it was: 8/7 of a 16th, plus a 40th, is 9.6% of the disk, against a margin of 10%. A store on a roomy disk, whose files reach 12% of it,
now reserves up to 17% of its size in place of 12.5%.

## What failed
- Keeping room for the largest file was at first dropped, because it refuses puts on a small disk that is half empty. That weighed the two wrongly: a refused put can be sent again, and the alternative is sealed content that stays.
- Splitting a checkpoint was dropped too, because its pieces could fill the disk before any merge may touch them. It is safe if done only when the whole checkpoint fits.
- Making checkpoints leave the room would be a circular wait, since an erasure starts only after its commits are saved.
- Refusing a copy that leaves too little room would cost a replica.
- Copying an erased peer's store in place of the rewrite needs a peer that could erase itself, and three equal disks have none. It also moves a whole store for one file.

None of the last three was built.

## What remains
With fewer than three ready replicas, or a file that took over half of the available memory, a disk that was already too full still waited for room. [Parking](../parking-a-file.md) deals with both.
