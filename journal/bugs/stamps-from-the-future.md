# A put's stamp can be above every commit

A recovery is forced on one voter, and clients' commit numbers step by 2^41 and a random amount. That voter is lost too, and a second recovery is forced on one that never heard of the first.
It took a step of the same size, so about half of the time its numbers were lower, and nearly always if the first had been restarted. The shards keep the puts from between the two, with their stamps.
Every correction of such a put then got 200 and did nothing, for years. Reading how the step is chosen suggested it, and a simulation confirmed it.

Each recovery skips a million of the log's own numbers beyond the furthest shard. So the length of the skip bounds how many recoveries a shard can have followed, and the step is now taken that many times, up to 64.

If no such shard answers during the second recovery, nothing tells of the first, and in 0.4.0 the fault remained. So it did if the voter's log is over a week old, since the count is then at its limit both times.
Lowering the stamps in a handover is not enough, because the replica that a partition goes on from keeps its files.

## The whole fix

Stepping again when the shard returns is not enough. A correction that was acknowledged while the shard was away has a low stamp already, and so has a batch whose writer took its stamp then.

| Option | Verdict |
| --- | --- |
| Step by the time of day | Each recovery must outrun the restarts of the last, at up to 2^36 each. 53 bits hold about a million numbers a second, so a restart is 19 hours' worth. It also trusts clocks |
| Refuse puts until every partition has a basis | A stamp that was taken meanwhile is still too low when its batch is sent again |
| Clamp the high stamps in the store | A veil and the correction that it spares become equal. No mapping into a smaller range keeps their order and can be repeated after a crash |
| Rewrite the files with ranked stamps | It rewrites a partition during an outage, and twin replicas rank differently, since they keep different dead rows |
| **Step, and lift the stamps from before the step in that partition** | Chosen. It is as if the recovery had taken the longer step. No file changes, and order is kept on both sides |

The lift goes into the log with the basis, in one order, so no replica applies a later commit without it. It can't be global: another partition may have applied the same stamps unlifted, and a late copy of a draft would then win there.
A shard reads its lifts once when it starts to follow. The log now also remembers the steps of all untrimmed commits, where it kept the last 32.

A replica that is not chosen lowers its high stamps as it hands over. Ties between two such replicas go to the one that came further.

The cost is one pass over the document table in each recovery, a call for each index when a store opens, and formats 7 of the sequencer and 3 of handover files.
If the two histories used the very same numbers, a lost stamp that comes again in a veil is lifted too. The random steps make that about as likely as the time from the resumption to the shard's return is short against 43 years.

`lost_recoveries` in the simulation has five stories.

## Exported veils

An import at first dropped the stamp of a veil that lay in the cluster's future. That was wrong in both directions. Without a stamp the veil no longer hid its revision's earlier puts. And once restarts had
stepped the numbers past it, the stamp was kept, and could hide a correction from after the recovery. Now a stamp that is in the future, or that a step other than a recovery's went over, is put back to just before the last recovery below it.
A lost stamp that a later recovery's own step went over was still kept, since that recovery's lost commits may have had it. A simulation showed such a veil hiding a correction from between the two recoveries.

The stamp alone can't tell those cases apart, so the veil's word must say more.

| The word also has | Verdict |
| --- | --- |
| The time of its export | It trusts the clocks of two histories |
| Its history's last recovery | That shows a stranger, but not where it parted |
| **All its history's recoveries** | Chosen. A stamp beyond the first recovery that the list lacks is put back to just before that one |

That costs a word one byte, and about eight for each recovery. Seals files are now of version 5. A word from an earlier release has no list, and is judged by its stamp as before.

### A stamp alone can't place a veil

Take a cluster that was recovered at R2, saved a public put P, and was recovered again at R3. It imports a word with no list. The veil has P's revision, and a stamp that R3 stepped over.

1. The veil was made after P, in the commits that R3 lost. P is the text from before the filing entered the docket, and must be hidden.
2. The veil was made after a recovery R1, of which R2 never heard. P is its correction, and must be shown.

Steps are random, so both histories can give the same stamp. The surviving disks and the word are then the same bytes, and no import is right in both. With old disks in place of R3, the same holds
for a stamp that a restart stepped over, or that is still in the future.

We had answered those last two cases as history 2, by putting the veil before the last recovery. A simulation of history 1 then showed the sealed text, even with a list. Now doubt always hides:
a stamp that was stepped over is kept, and one from the future goes just below the last step. A hidden correction comes back when its writer delivers it again, which the runbook has them do after the import. A text that was shown can't be taken back.

Two cases hide more than a better informed cluster would. Both need a lost history that had itself restarted or been recovered.

- A list names recoveries and not restarts. So after old disks on all voters, a correction from before a further restart or the forced recovery can be hidden. The veil's inner commit number would place it, but needs version 6 of seals files.
- A cluster does not remember which words it has imported. So one that no list places, imported again after a further step, is placed anew.

A second simulation showed a leak with a list. A partition went on from a replica that had the lost history's earlier put, with its high stamp, but not the veil. The imported veil was put back below that put.
It now goes just below the partition's *lifted* first stamp, so such an import waits for the partition. That is also above the puts that replicas hand over, which can't be ordered against it, so a correction among those must be delivered again.

## A gateway compared lifted stamps with the log's

A put that is stamped while its shard is away, and sent after the shard's return, is lifted by that shard. The gateway compared it unlifted. In simulations, such a put that matched a rule was dropped as a late copy, and the
text before it stayed public. One that won was listed as `superseded`. The look for rivals and the closing for replays made the same comparison; they are fixed with the others, but have no test of their own for it.

| Option | Verdict |
| --- | --- |
| Shards send their lifts with each look-up | It changes the protocol |
| Lower the shard's stamps | A lost history's stamps have no lower form |
| **Ask the log for the partition's lifts** | Chosen. It is free until an index is recovered by force. Then each look-up passes one more barrier, and a stamp from before the last step costs a call for each partition |

The veil is saved with the lifted stamp, as a sweep's is. A backup's follower copies veils from the log, and its puts came lifted from the shards.

## A shard that followed two lost recoveries

If a third is forced while it is down, it waited in silence, until [a later fix](../strays.md). The cause was thought to be its commit numbers, which are a million ahead of the log's.

[This patch](shard-ahead-of-the-log.patch) deals with those. A shard that is ahead closes the cluster, and the log skips past its numbers. The next forced recovery then answers for all
the writes since the first, because the shard passes over their lower numbers. The other 254 tests of the simulation passed with it, but its own did not: the shard joins, opens its store, and logs nothing more.

The code suggests an earlier obstacle. The shard remembers a roster of era 2, and the third recovery began era 1, so the shard's barrier takes that log for an old disk. A fix also needs these:

- A shard must be able to close a log of an earlier era without following it.
- `force-recovery` must begin an era above those that the shards and gateways have seen. It now asks only log nodes.
