# Live splits

A cluster could never have more partitions than it began with. Growing meant restoring a backup into a second cluster, which ends holds, sessions and cursors.
[The design](../docs/internals/splits.md) says how a split works now. This entry says why. Only the chosen options were built, so the others were rejected by argument, not by measurement.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When do searches change over? | Whenever each gateway sees the map's entry. Both partitionings serve every commit | At a commit that a directive names. That was needed while approximate dense lists depended on the partitioning: a prototype's differed in 24% of 900 searches. With one stopping rule for the cluster it buys nothing, and keeps the parents until the floor has passed |
| What does trimming wait for? | The serving partitioning. A child inherits its parent's point | A third phase that waits for both. A child that falls behind at the switch reads the archive or is filled again, since its parent still runs |
| Who cuts the files? | The parent, one file at a time, in memory | The child, after copying everything. That needs no new call, but sends K times the bytes and needs a disk of the parent's size |
| How is a partition named? | A number and a factor, stored as one integer | By its slots, which would have changed four stored formats. By its number alone, under which a child would read the basis and lifts of an unrelated old partition |
| What does a forced recovery do? | The split goes on. The sequencer takes one basis for any slot | Cancelling, which is too late after the switch, and which giving up a batch would not trigger |
| What does a backup do? | It looks up each slot's partition at each call | Making the split wait, since a follower never ends |
| What about resplitting words? | Each waits for the other | Following the parent's directive. It means the parent's oldest rows, and a child does not know which of its own are among them |

## Wrong guesses

- The switch was first to wait until every child's checkpoint had reached its parent's trim point. That point moves on every few seconds, so 64 replicas would hardly ever be past it together.
  The switch now needs children that keep up, and only retiring needs checkpoints.
- Retiring then made the same mistake: it waited for all of a child's replicas to reach a point that follows the two newest. With three or more it could wait for ever.
  Seed 22 showed that. Its timeout was first blamed on the busy machine.
- A map that has forgotten a split was first repaired only after a forced recovery. The simulation showed that a lone voter's old disk sets it back without one.
- A child told a parent from a peer by its own map. With an old map it could have copied uncut files, so the lender now refuses to send those.

## Evidence

All of it is from one machine of 32 cores, with debug builds, while other work kept its load at 100-500.

| Test | Result |
| --- | --- |
| 120 children cut from random histories, against stores that always had those slots | The same searches, reads and counts |
| 40 approximate searches under holds, in four children that were cut during a move between codebooks | The same candidates |
| Ten simulated stories, with lost power, lost disks and forced recoveries in each phase | They pass. Without faults, no request fails and no search takes 200 ms |
| `--load splits`, seeds 0-39, before the fix for retiring | 33 pass. Five reached the limit of 600 s of real time, and two were stopped. None reported a broken promise |
| Processes: 60,000 filings, 2 to 8 to 32 partitions of two replicas, under `tidemark check`. Three times in each split, a parent, a child and a log node were killed and one disk was wiped | The check passed. The splits took 43 and 76 s. Of 140 searches under a hold, 123 gave the same bits and 17 timed out. The run can't tell the kills' share in those from the load's |

Large partitions were split [later, on many machines](400-million.md).

## Two faults that a second reader found

Both were found by reading. Their tests are in the map's `plan/tests/phases.rs`, and fail without the fixes.

- **Parents retired on one good copy.** A child's replica on a full disk stays ready while its checkpoint falls behind the log. If it then stopped, only the other was waited for, and losing that disk lost writes.
  Asking for settled children at the switch was rejected on paper: the parents move the trim point every few seconds, so dozens of children would never all be past it at once.
  Retiring now needs as many good copies as trimming does. A dead replica counts by its last report, so one death does not stall a split that has no spare.
- **The map switched to empty children.** Parents that stand down for a recovery look gone, and a disk lists a child before copying it. Together those looked like a forgotten split, and the children then had nobody to copy.

## A split that stalled

In seed 108, a child lost one of its two shards while another child had three. A partition gave up a replica only if it kept `replicas`, so the split waited for a new shard although it had enough.
A filling child or a retiring parent now goes down to two for a partition that has fewer. That covers the same stall after the switch too, where a new leader has no last report of the dead shard.

| Other option | Why not |
| --- | --- |
| Give children only two shards, and keep the rest spare | The third replicas would be filled after the switch, when the parents no longer take searches |
| Take a serving parent's third | Searches would lose a third of that partition's cores for a split that may yet be cancelled |
