# An erasure made a lagging replica copy its whole partition

## Found by

An independent test of the store.

## How it showed

One of three replicas was a minute behind in one index. An automatic erasure, with nothing sealed, made it stop serving and
wipe sound files.

## Cause

Log nodes emptied their archives as soon as the cut had been trimmed, which takes only two replicas. The third was reading
from them.

## Fix

A log node notes what its archive has at that point, and removes just that, once every replica that is up has checkpointed
it. A node that is making up for an erasure that it missed does not wait.

## Test

`an_erasure_leaves_the_archive_to_a_replica_that_is_up_but_behind` in the simulation.

## Cost

An erasure lasts longer by about the replica's lag. A replica that is down during one still has to copy a peer.

## What failed

Merely waiting for the replica to pass the cut would not do: one that stays a minute behind always needs the archive's newest
commits.
