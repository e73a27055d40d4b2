# A rule sealed for ever a filing that had left its docket, when writers delivered again

## Found by
A review of the fix for late copies, and then independent tests of the operator's tools, one case at a time.

## How it showed
A filing moves out of a docket, and its first revision expires. Then the docket is sealed, and the filing stays public. After a restore,
a `seals import` or a forced recovery, the writers deliver revision 1 again, and revision 2 was never shown.
The other way round, a cluster that was restored twice sealed nothing for ever for 2.8 hours.

## Cause
No tombstone tells of the expired revision, so the cluster took it for the newest. The first fix knew of restores only, and read
their time from the commit offset, which each further restore puts 10,000 s ahead.

## Fix
The keyword sequencer notes the time of each restore, recovery and import, and which rules are imported. `sealing::Replay` decides from
these whether a seal may be for ever. Watermarks end the doubt. Without them only arriving puts are in doubt, until the cluster is opened. An imported rule is in doubt
until it is made again. Backups carry the mark.

The runbook no longer repeats a rule that had been lifted, which sealed the filings that came after it. It repeats that rule's deletes by id.

## Test
`backup::replays`, and `backup::seals::writers_that_deliver_again_do_not_make_a_rule_seal_a_filing_which_had_left_its_docket`.

## Cost
During the doubt, a filing that matches and later stops matching is shown in its later revision. That lasts, for an
imported rule, until someone makes it again.

## What failed
The held and deleted revisions, which decide for late copies, say nothing here. A mark for the whole cluster would never end without
watermarks, and would weaken its own rules too.

A further test found that the caution itself showed sealed filings. `--through 2` stopped at the backup's revision 1, since a listing called
every entry replaced. The listing now tells the two apart. And the runbook made rules before the writers had caught up, so their sweeps stopped
at the present revision, and no later sweep could list what was sealed already. It now makes them last, and the command warns when it is cut short.
Counting a closed cluster's sweeps as in doubt was tried, and left no moment at which a lost rule could seal for ever.

A test of that fix, and a second reading, found three more cases.

| Case | Cause | Fix |
| --- | --- | --- |
| Under an imported rule, one writer caught up before another began, and a public filing was sealed for ever | The source time covers only the writers that have been heard | Watermarks end no imported rule's doubt. `seals import --caught-up` does, and `seals import` and `seals rules` say so |
| After a move by restore, with no watermarks, an imported rule never sealed for ever | Nothing told the operator to make it again | The import and the list of rules say so, and the runbook gives `--caught-up` |
| A cluster that had once been restored took over another's filings, and sealed a public one for ever | The first mend for the row above marked no rule as imported on a restored cluster, for the rest of its life | Every cluster marks it. A test of that mend found this |
| After a forced recovery, a writer without watermarks delivered again, and an older rule sealed a public filing for ever | The loss had just been made a writer in every index, and a source time overruled the closure | A closed cluster never seals a put for ever |
| After a recovery, with no watermarks, an early sweep sealed a public filing for ever | The loss counted as a writer only if there were others | It always does, until `staleness accept-loss` or the opening. That is the moment which counting every closed cluster lacked |
| A writer that began after the backup delivered again last. Its history was sealed for ever, and its absence was no staleness | Only the backup's writers were awaited, and a batch's own watermark was not read | A follower adds later writers, and so does `--seals-from`. The batch's watermark counts |
| A writer whose clock was ahead, and which said so, had its replay sealed for ever | Its watermark was compared with the cluster's times as it was | Its lead is taken off |
| A writer with no watermarks delivered again beside writers that send them, and was sealed for ever once those were back | Their source time was taken to speak for every batch | Under a rule from before the restore or recovery, a batch with no watermark is in doubt until an admin says that all have caught up |

Such a batch has the same bytes as one from a live writer that sends its watermarks apart, so that writer's matches are sealed only through their revisions meanwhile.
Doubting them without an end would have weakened a once restored cluster's rules for good. The admin's word is `staleness accept-backup` or `accept-loss`, which now
count even if watermarks have removed their writer. It needed no new stored state: the index goes on awaiting an admin. Barriers report that, in protocol 4.

`backup::histories` checks every short history of a filing against the old cluster. What remains is in [rule-seals-what-a-correction-uses.md](rule-seals-what-a-correction-uses.md).
