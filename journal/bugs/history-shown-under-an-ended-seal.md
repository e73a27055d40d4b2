# History is shown under another cluster's ended seal

## How it showed

A filing leaves a docket, and the docket is then sealed with `--through`. A second cluster imports that seal while its writers are behind. They deliver the filing's time in the docket,
and searches show it. The cluster was meant to close for that, but there were six ways of staying open or reading around the closure:

| Way | Why |
| --- | --- |
| The cluster has a hold | An opening ended all earlier commits, held ones too, so such a cluster was never closed |
| A writer is behind the seal, but past the cluster's creation | Only a watermark from before the cluster counted |
| The cluster is restored, and no writer has begun | Only writers' own watermarks counted |
| A writer begins after the import, with an old watermark | Only the import could close the cluster |
| An imported rule is lifted here in the middle of a replay | The same |
| After a forced recovery and the opening, `at` names a commit in the replay | That opening ended no commits |

## Fix

- **Every opening ends the earlier keyword commits, except those that analysts hold.** A closed cluster takes no hold, so those are all from before the closure. A gateway lists them once for each opening.
  A hold that races with a closure is released again. A sweep looks as far back as the first of them, or it would miss a revision that only such a hold keeps.
- **An import closes the cluster unless the source time passes the import within 5 s.** A seals file has no time for an order's end, and two clusters' clocks can't be compared, so the import's own time stands in for it.
- **A put that an ended order covers closes the cluster, if a writer is behind the last import, restore or recovery.** The gateway saves a new writer's watermark first. Otherwise the other writers would open the cluster again before the put landed.

No stored format or message changed. The tests are in `backup/late_writers.rs`, and the script `at_reads_replay_after_recovery`.

Six of the nine tests there fail on 0.4.0 as released. The other three guard what already held.

## Options

All were weighed on paper.

| Option | Why not |
| --- | --- |
| Let an imported order stand until the writers have caught up | It would veil the docket's later, public filings for good |
| Hide matching rows at search time | The filter is hashed, so no index serves it, and counts and ranks would need it too |
| Raise the retention's floor at the opening | It changes the records, so it needs a new format, and a backup's hold would keep a commit of the replay readable |
| Keep each closure's range of commits in the log | A new format too, and it leaves the last minute before an import readable |
| Close whenever a new writer is behind | Loading an old archive would lock analysts out for days, though none of it matches a seal |
| Close at every import, with no wait | An outage of a second or two for each routine import |

## Cost and limits

A cluster whose writers have stopped, or trail by over 5 s, now closes at each import of new ended seals. It was showing revisions that the other cluster had sealed.
The runbook keeps such a cluster for its receipts, so those now open meanwhile, unless a hit's fate depends on the row that the index holds.

History that no watermark announces [can't be told from a new filing](../seals-as-facts.md#what-no-design-can-do).

A batch with no watermark of its own was at first judged by the gateway's last barrier, about 40 ms old. On real processes, a writer that sent an old watermark and then such a batch had its sealed revision shown in 14 of 30 tries.
That batch now passes a barrier, once the cluster has ever had an import, a restore or a recovery, and 0 of 30 were shown. Other clusters' batches pay nothing. So the first import, the watermark and the put could still all
fall between two barriers of one gateway.

While a hold from before an opening lasts, a sweep within the retention of that opening also veils matching revisions from the replay, which nobody could read. That errs towards hiding.

## A backfill locked analysts out

While one writer was behind, any writer's new filing in such a docket closed the cluster, and did so again after each `tidemark open`. A test on real processes showed it.
A batch now closes nothing if its own watermark and its writer's saved one are both past the import. That writer had delivered all its history, so the filing is new.

| Spare a batch when, weighed on paper | Why not |
| --- | --- |
| Its own watermark is current | It may be the last of its writer's history, and the filing's move out of the docket may be another writer's |
| It names a current writer, and has no watermark | That writer may have taken over older work, which only its call's last batch will say |
| An admin has opened the cluster since the import | A late writer's replay would be shown, though its watermark announces it |

A batch with no watermark still closes the cluster, and no design can spare it. Let one writer be behind and another current, and let a matching put come with no watermark. In one history the current writer
sent a new filing, which is public. In the other the first sent a revision that the seal covered. The cluster has had the same bytes, so refusing searches is the only answer that is wrong in neither.
