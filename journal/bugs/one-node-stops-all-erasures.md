# One node that could not clean itself stopped every later erasure

## Found by

An independent test of the core under disk faults.

## How it showed

A spare log node's disk turned read-only. It stayed `ready`, and the running erasure waited for it. Filings that were sealed
afterwards were still on every healthy shard 12 intervals later.

## Cause

A log node judged its disk by Raft's writes, of which a spare has none, and never answered that it was away. And no automatic
erasure began while one ran, so any node that waited kept later seals on all the others. A shard whose rewrites failed also
kept its partition's turn, and a log node whose disk stayed full waited for room to note that it was clean.

## Fix

A log node probes its disk as a shard does. One that fails is not ready, and is away for an erasure.

An erasure that is held up when the next is due is extended: the leader asks the nodes for a later cut, and log nodes stop keeping
their archives for a replica that is behind. The erasure stays in `cleaning` and names the node, so `erase --wait` goes on waiting.
A shard whose rewrite fails says so, and takes no turn from its peers. A full log node goes without its note.

## Test

In the simulation: `a_log_node_whose_disk_refuses_writes_is_away_and_cleans_itself_first`, `a_log_node_whose_disk_stays_full_holds_up_no_erasure` and
`a_node_that_holds_up_an_erasure_does_not_keep_later_seals_on_the_others`. No test has a rewrite fail while checkpoints succeed.

## Cost

One small sync every 2 s on each log node. A replica that is behind for a whole interval copies a peer.

## What failed

Two designs were dropped unwritten. Finishing without the node would make the cut required, and so stop both replicas of a
partition that lacks room to rewrite. Letting an automatic erasure replace the running one would lose what a command had
forced, and change how stored Raft entries are applied.
