# A gateway's slow clock hid a lost seal from the runbook

**Found by** an independent check of recorded histories, with a gateway 20 s and 60 s behind.

**How it showed.** After `restore --accept-missing-seals` or a forced recovery, the operator repeated the audit log's deletes since the printed time. A lost seal was logged before that time, so its filing was shown once the cluster opened.

**Cause.** The printed time comes from commits, and an event's from its gateway's clock.

**Fix.** No event is picked by time. The commands and the runbook say to repeat all the log's seals, and the printed time is left for the source.

| Repeated, though it survived | Effect |
| --- | --- |
| A delete, at its own revision | None. A later revision stays public |
| A `withhold from receipts` text | None. It is left out |
| A lifted rule's filter, sent to `withhold` as the runbook had it | **Harmful:** it is dated now, so it binds receipts from after the lifting |

So a lifting now logs its past seal as a `withhold from receipts` text, and that step is only for the logs of earlier versions.

**Test.** `repeating_the_whole_log_makes_the_lost_seals_of_a_slow_clock_and_no_others` follows the steps with a gateway an hour behind, on a restored cluster and on the one that lost nothing.
Without the lifting's event, a receipt shows a hit that it should withhold.

**Cost.** There is more to repeat, so the cluster stays closed for longer. An old delete that failed and was never sent again takes effect, unless the operator finds its revision public in the source.

**What failed.** Repeating a text that had survived was not harmless at first, as an independent test of the fix showed in two ways.

- It brought the old cluster's time of the sweep into a restored one. If that clock was ahead, restores of the new cluster's backups left out public filings.
- It bound receipts by its time as well as its commit, which widened the lifting of a restored rule.

The first answer was to go by the commit alone, and to take a text from before the restore's numbers as inherited. That showed sealed content, which the next test found: every commit of the old cluster is
below those numbers, also that of a seal made after the restore, which must bind the new cluster's earlier receipts and backups.

So a text is now left out if the cluster has all that it records. Any other binds by time as before, but its sweep counts as no later than the newest commit. The unit tests in `seal_transfer.rs` cover both rules.

A third test broke that rule twice. Any sweep in the kept record had passed for the text's, so a lost, later sweep was dropped and a restore showed a covered revision. And a text whose commit had been capped
was added again when it was sent twice, with a further reach. Sweeps are now compared, a text with the record's own end time is that record, and an earlier one need only lie within its reach.

A fourth test broke those too: an import of the same seal also has that end time, and an inherited record has no time of its sweep. The rule now asks for the sweep itself, unless the record is just as a restore left it.
It had the scripts that showed it and a unit test, but no independent test.

**Still open,** each with a script that is expected to fail. All three are older than these fixes. One record stands for every use of a filter, so it can't say which uses it has; that needs a record for each use, in a new format.

| Script | How it shows |
| --- | --- |
| `texts_sent_again_after_restore` | A refilled cluster gets the texts, is restored, and gets them again. A receipt then withholds a public hit |
| `withhold_after_lifting_unbinds_backup` | A bare `withhold` for ever follows a lifting of the same filter, and binds no backup between them. It looks like a lifting that is repeated after a recovery, which must bind none |
| `lost_ahead_seal_drops_edited_filing` | A lost seal's end time is ahead, and is not capped, since it also says which rule a lifting ends. `restore --seals-from` leaves out a later filing that has been edited since the backup |

**Rejected.** Printing commits in place of times. A recovery knows only times, so it would need a new message. Liftings and deletes with no outcome have no commit either.
