# A forced recovery wiped the only replica that had the lost writes

Since 0.4.0 a handed-over put keeps its [stamp](../stamps.md), and the log is not read. That closed the cases of moved vectors and of two witnesses below.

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
After a recovery, a replica that is not chosen reads its table and asks a peer about every document before it copies. It stays out of service while one of its lost
filings matches a rule in doubt. A full log costs its disk the size of the difference, in the new folder `handover`. No message changed.

## What the fix broke
An independent test of the handover found these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After clocks went back, a filing returned that a later seal by filter covers | Commit times of two histories were compared | A seal also counts if its commit number is later |
| A replica that lost its peer while handing over waited for ever, unseen by `force-recovery` | Its store counted as closed | It goes back to waiting with an open store |
| A replica that was moved or drained as it returned lost its filings | Its files became a kept copy, which is removed with no handover | A shard leaves a store only once the log has said that it has no recovery to pass, or it has handed over. With no peer, it claims the partition back |
| A handover and a full log waited for each other, so all puts were refused | The log is trimmed only once the replica has copied its peer | What the log refuses is saved apart from the store, and sent after the copy |
| A drained replica was stopped before it had handed over | `drained` asked only that it have no partition | It must be ready as a spare too. One whose disk fails never is, so the gateway asks about that in a new call, `DiskFails` |
| The last replica stayed unready, with its handover waiting for a full log | The log waited for a second copy, and the empty peer for a ready replica | With no ready peer it serves what its peer served, and sends the rest when there is room |
| From reading: an erasure counted a spare clean that had only its folder `handover` | Only a shard with a store or a partition was waited for | The folder itself is looked for |

Having the map leave such a replica alone was dropped: a drain or a rolled-back map takes its partition all the same.
For the full log, a time limit would destroy the last copy, trimming would leave saved writes on one disk, and the log's reserve covers only a small handover.

## A lost correction under the same revision
It stayed behind, since putting it again could undo a later correction. Each document's standing names the commit of its put, and commits since a loss have higher
numbers than the lost ones. So a put is a lost correction if its commit is lost and later than the peer's. The guard against
[overtaken requests](paused-gateway-undoes-correction.md) makes the put conditional: dated before every request, it loses to any other content since the comparison.

An independent test then found that a new codebook hid such corrections: a move puts each vector again, so the peer's old one looked like a later put.
Now the replica reads the dense log from the partition's basis on, and gives a vector back if no later put of its revision is there. That costs one read of the
partition's part of that log, and only when a moved vector is in question.

## Two witnesses
Two replicas that are not chosen may have different lost contents under one revision. The first to hand over won, since its put then looked like a writer's.
The log could not tell: a writer who goes back to the earlier contents on purpose leaves the same batch, and must win.

So each batch of a handover now has a directive with the last lost commit of its puts. One number serves the batch, since its sender had applied that commit and so had the newest
contents until then. The read of the log that tells moves from puts now serves all three indexes, and dates such puts by that number.
`of_two_witnesses_with_different_lost_corrections_the_later_wins_unless_a_writer_has_spoken` covers both orders, a return after the log has been archived, and a writer who repeats the earlier contents.

An independent test of that fix started both witnesses at once, and up to 8,000 of 15,000 new filings kept the draft. Both had found that the peer lacked the revision, and the second batch yielded to the first.
Every batch of a handover is now guarded as corrections were, so the log refuses the second, and its sender compares again. The test is `of_two_witnesses_that_return_at_once_the_later_wins`.
Guarding batches that still yielded changed nothing, since the log counts all yielding puts as one content.
The test passed without the fix until its story had only the new filing: one correction in a batch had guarded it all.

That guard starved a handover, as the next independent test showed: over a link of 1 MB/s, four corrections a second failed every batch for as long as they went on. The fear had been written down here, and was waved away.
A batch that is overtaken is now halved and sent again at once. The test is `a_handover_over_a_thin_link_goes_on_while_a_writer_corrects_its_filings`.

The directive has version 2. Older logs have none, and their handovers count as writers' puts, as before. A replica that finds one of its lost puts repeated reads its partition's part
of that index's log, from the basis to the repetition. That delays its handover, and no search or write.

## What remains
If the log has been trimmed past the basis, as when a successor has taken the replica's place or its handover has waited for room, a moved vector stays as the peer has it.
A row has one commit for both puts and moves, so more needs a new format of the store. Comparing contents was dropped: a writer may have gone back to the old vector on purpose.
`a_lost_correction_of_a_moved_vector_is_kept_though_the_log_has_moved_on` is expected to fail. The same holds if the basis itself is later than the lost commit,
as it is after a second recovery. An independent test showed that with `second_recovery_hides_lost_vector.py`, and
`a_lost_correction_of_a_moved_vector_is_kept_through_a_second_recovery` is expected to fail.

Reading the log from the first recovery's loss on was tried. That test then passed, but the witness undid a later correction which the first basis had and the log never did:
`a_witness_undoes_no_later_lost_correction_that_its_peer_kept_through_two_recoveries` failed. Once the vector has moved, nothing stored tells the two cases apart. The move has replaced the row's commit,
the second basis has replaced the first, and the log lacks both corrections. Keeping every basis needs a new format of the sequencer's state, and helps only if the second recovery lost no commit that its basis had.
Holding back moves while a witness is away would let one dead shard stop new codebooks.

A shard whose store fails to open with I/O errors stays with that store when it is moved. That is meant: the files may be a last copy, and after 10 s the shard
reports a failing disk and is replaced. Letting it go after a time would turn a passing fault into a loss.

Of two witnesses, the first still wins wherever the log can't be read from a basis that is earlier than the lost commit: after a trim, a second recovery, or old disks
under which the partition went on. `of_two_witnesses_the_later_wins_though_the_log_has_moved_on` is expected to fail. An erasure between the two returns trims the log too.

If old disks returned with clocks that went back too, commit numbers can be used twice. A lost correction may then replace one from before the recovery. The closure's times cover both.

## What failed
Two designs were dropped before any code:
- Choosing the witness as the basis needs the log from the gap on, which a trim or an erasure may have removed. It also can't help a witness that returns later.
- Sealing a lost put that matches a rule, as a gateway would, can't be undone if the rule's lifting was lost too.
