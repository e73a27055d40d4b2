# An erasure during a trade deleted a needed copy

## Found by

An independent test of the log.

## How it showed

With two replicas, an erasure removed both traders' old copies while their new ones were still being made. One lost disk then
lost a partition.

## Cause

An erasure let an old copy go once its partition had one replica fewer than it should. Of two, that is one.

## Fix

An old copy never goes until `Settings::copies_needed` others are ready, the number that the log's trimming waits for.

## Test

`an_erasure_waits_for_a_trade` in the simulation.

## Cost

With two replicas, an erasure waits for a trade to end.

## What failed

Nothing.
