# An upgrade gave a damaged parked file a matching checksum

## Found by
A model that tested the fixes of parked files on real processes.

## How it showed
A log node was upgraded with a damaged parked file. It was `ready`, and the nodes that were replaced after it copied its damage. The shard then lost its partition.

## Cause
An earlier release's file has no checksum, so the upgrade made one of whatever bytes it found. Copies of one size counted as copies of one file.

## Fix
An upgraded file has its checksum in its name, and counts as a copy only of that variant. Log nodes keep and copy every variant, and the shard, which has the key, tries each.
A vote among the copies would not do, since 0.4.0 may have spread the damage already.

## Test
`full_disks::damage_to_a_file_that_was_parked_without_a_checksum_never_replaces_a_sound_copy`, in the simulation.

## Cost
Room for each variant until the shard returns, and the call `ListVariants`.
