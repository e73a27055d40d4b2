# A shard with damaged tombstones counted as a copy

## Found by
A tester, which was a model, flipped a bit on a stopped shard.

## How it showed
The shard came back `ready`. Its peer's disk was then replaced, and the partition had no sound copy.

## Cause
Opening read only the directory of each stack's files.

## Fix
Opening verifies every file of the cold store on the device, as it already verified the segments.

## Test
`a_store_does_not_open_with_damage_in_any_cold_file` in the store.

## Cost
Opening reads 17 bytes for each document ever deleted.
