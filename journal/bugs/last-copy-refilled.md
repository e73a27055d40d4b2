# A forced recovery wiped the only replica that had the lost writes

## Found by
An independent test of [old disks](old-disks-of-most-voters.md). It was a known issue.

## How it showed
Most voters returned with old disks, and one replica had seen the seal that they lost. It closed the cluster, the recovery chose its peer, and it copied
that peer: the sealed filing was back. If it was down until after the recovery, it copied the peer without a word, and the cluster stayed open.
A replica that was ahead of an ordinary recovery, but down throughout, lost what it had in the same way.

## Cause
A partition goes on from one replica, but after old disks each has commits that the other lacks. And any recovery counted as having answered for every earlier gap.

## Fix
- Before its files are replaced, a replica [compares itself with a ready peer](../../docs/internals/forced-recovery.md#a-replica-hands-over-before-it-is-replaced)
  and writes the difference through the log, as a restore would.
- A gap counts as answered only if a recovery gave a time from before it. A replica with a commit in any other gap closes the cluster, and the closure gives the gap's times.
- A replica that finds another history saves what it has applied, sends the deletes that it has only noted, and goes on by itself after the recovery.
  A restart used to drop both, and so did meeting a recovery with deletes still unapplied.

## Test
The simulation's `last_copies.rs`.

## Cost
After a recovery, a replica that is not chosen reads its table and asks a peer about every document before it copies. It stays out of service while the log is full,
or while one of its lost filings matches a rule in doubt. No format or message changed.

## What the fix broke
An independent test of the handover found these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After clocks went back, a filing returned that a later seal by filter covers | Commit times of two histories were compared | A seal also counts if its commit number is later |
| A replica that lost its peer while handing over waited for ever, unseen by `force-recovery` | Its store counted as closed | It goes back to waiting with an open store |
| A replica that was moved or drained as it returned lost its filings | Its files became a kept copy, which is removed with no handover | A shard leaves a store only once the log has said that it has no recovery to pass, or it has handed over. With no peer, it claims the partition back |

Having the map leave such a replica alone was dropped: a drain or a rolled-back map takes its partition all the same.

## What remains
- A handover and a full log wait for each other (`handover_deadlocks_with_full_log.py`). A time limit would destroy the last copy.

A lost correction under the *same* revision is not handed over. The log has no put that wins only over a given earlier put, so it could undo a later correction,
and nothing would report that. The closure's times cover it.

## What failed
Two designs were dropped before any code:
- Choosing the witness as the basis needs the log from the gap on, which a trim or an erasure may have removed. It also can't help a witness that returns later.
- Sealing a lost put that matches a rule, as a gateway would, can't be undone if the rule's lifting was lost too.
