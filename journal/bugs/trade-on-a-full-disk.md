# A trade on a filling disk deleted a needed copy

## Found by

A reading of the code, and then an independent test of the log.

## How it showed

On disks with 18% free, both old copies were gone 10 s into a trade that took a minute. One lost disk then lost a partition.

## Cause

A filling disk gave up its old copy one replica early, so that two full traders would not wait for each other. The planner
knew nothing of space.

## Fix

The old copy stays until two others are ready. Shards report their room and their store's size, and a trade begins only if
both new copies fit. If the disks fill later, each shard claims its old partition back after 10 s of failed copies.

## Test

`a_trade_begins_only_if_both_shards_have_room_for_two_copies`, and in the simulation
`a_disk_that_fills_during_a_trade_keeps_its_old_copy` and
`a_trade_is_undone_if_both_disks_turn_out_to_have_no_room_for_the_new_copies`.

## Cost

Shards with no room for a second copy stay in their zones, and status goes on naming the shortfall.

## What failed

The test of undoing first filled one disk only, and expected the same. But the other trader then finishes, so the full one
rightly drops its old copy and tries again in that room. If that is too little, it needs a spare like any shard whose disk
fails.
