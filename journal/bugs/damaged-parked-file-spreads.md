# Log nodes counted and copied a damaged parked file

## Found by
A tester, which was a model, damaged one copy and replaced the other log nodes in turn.

## How it showed
The only shard of a partition found no sound copy of its file.

## Cause
Hosts judged a copy by its size, since only the shard had the key that shows damage.

## Fix
The shard ends the file with a plain CRC-32. A host verifies it before it lists anything, before it names a copy that it made, and then repeatedly. An unsound copy is replaced from another host.
Such files' names end in `.checked`. A host gives an earlier release's file its checksum at the start, so it can't see damage from before that.

## Test
`damage_to_a_parked_file_is_mended_and_not_passed_on` and `a_file_that_was_parked_without_a_checksum_is_still_copied_and_fetched` in the simulation.

## Cost
A host reads its parked files again after each rest of 2 to 60 s.
