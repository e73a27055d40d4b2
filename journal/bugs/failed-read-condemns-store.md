# One failed read of tombstones stopped a sound shard

## Found by
A tester, which was a model, made one read fail.

## How it showed
With no peer to copy, the shard served nothing until it was restarted, and blamed a checksum.

## Cause
The read's error was dropped, and the missing bytes were taken for damage.

## Fix
The guard keeps the error. The shard logs it and opens its store again, which verifies the file.

## Test
`a_failed_read_of_a_cold_file_is_not_taken_for_damage_and_revives_nothing` in the store.

## Cost
The shard is away for a second and one opening.
