# A volume that was away for seconds left a backup that could not be restored

## Found by
An independent test of what the code assumes of its surroundings.

## How it showed
The backup's volume was unmounted under `backup follow`, a rule was made, and the volume came back. `verify` and `restore` then
failed on a missing rules file, in 3 runs of 3, and following again did not mend it.

## Cause
The library that wrote the files makes every missing folder. So the rules went to the bare mount point, and the next seals file,
on the real volume, named them.

## Fix
`folder.rs` writes the files. It never makes the backup's folder or its subfolder of random name, and every write goes through that
subfolder. While they are gone the command waits, up to `--timeout`, and its lag grows in plain sight. A follower that starts copies
again whatever is missing of earlier followers' files, which mends the backups that 0.2.0 spoiled.

## Test
`backup::outages::a_follower_waits_for_a_folder_that_is_away` and `a_follower_mends_a_backup_that_lacks_files_of_an_earlier_one`.

## Cost
A follower reads the earlier followers' files once, when it starts.

## What failed
Two plans were dropped unbuilt. Holding the folder open would pin the volume, so that it could not be unmounted. Checking for the
manifest before each of the library's writes leaves a moment in which the folder is still made anew.

An independent test of the fix found that only writes waited, so a change of rules ended the follower. Reads wait too now.
