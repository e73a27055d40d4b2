# A voter that had gone on alone took the true leader's entries

## Found by
An assertion of openraft's, which failed unnoticed in `one_log::one_that_goes_on_alone_while_cut_off_acknowledges_nothing_and_then_rejoins`.

## How it showed
A sole voter's old disk had led its own log while cut off. When the cut healed, the true leader's entries arrived before the node had found out that its disk was old.
The assertion is in debug builds only. A release build appends those entries to the fork's.

## Cause
Raft takes committed entries to be the same everywhere, so it does not compare them. The node looked for a later roster only every 0.6 s. Had it applied
the leader's change of voters first, it would no longer have counted as a sole voter, and would have kept the mixed log for good.

tokio catches a task's panic, and only the simulation's program had a hook against that. Its scenarios had none.

## Fix
A sole voter whose last entry is its own asks for the sender's roster before it takes entries or a snapshot, votes, or confirms an entry. A later roster has it set its files aside.
Any task's panic now ends a run of the scenarios.

## Test
That scenario, which fails without the fix now that panics count.

## Cost
One more call for each such message. A sole voter gets none in ordinary work.

## What failed
Refusing all such messages was dropped before any code. A disk from the midst of growing to three voters could then never catch up.
