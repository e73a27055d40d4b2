# Bugs, by cause

Each entry says how a bug showed, its cause, its fix and its test. It is listed under its main cause. [The known issues](../../docs/known-issues.md) say which are open.

## A request landed late, or rested on an old look

A write, seal or admin's call arrived after its sender had moved on, or was decided by a state that had since changed. See [stamps](../stamps.md) and [one conditional write](../one-conditional-write.md).

- [Async calls that started out of order lost their corrections](async-calls-out-of-order.md)
- [The audit log named a delete that the leader turned away](audit-log-names-an-overtaken-delete.md)
- [A copy of a correction was refused, and a deleted put was called lost](copy-of-a-correction-is-refused.md)
- [A put got a plain 200, and was replaced by a late edit or stayed veiled](copy-without-a-stamp-is-dropped.md)
- [A batch that a cut held between a gateway and the log undid a correction](cut-gateway-undoes-correction.md)
- [`erase --wait` succeeded on an earlier erasure's result](erase-wait-takes-an-older-erasure.md)
- [The leader's check of held-up batches had holes that the gateway's had not](held-up-draft-regressions.md)
- [A held-up draft with `land_within` undid another writer's correction](held-up-draft-with-land-within.md)
- [An import sent a filing's old revision ahead of its new one](import-parts-revisions.md)
- [An import's stamp rose with repeats and with each resumed run](import-stamp-rises.md)
- [A writer's kept ops undid a later correction](kept-ops-undo-a-correction.md)
- [A Python writer parted a filing's revisions, and a rule deleted it](kept-revisions-are-parted.md)
- [A writer's stamp rose with each batch, and undid a correction](kept-stamp-creeps.md)
- [A killed import's request outlived the next import's wait](killed-import-outlives-the-wait.md)
- [A batch that was past its `land_within` was told to be sent again](late-batch-told-to-resend.md)
- [Three ways in which a late batch still wins](late-batches-that-still-win.md)
- [Late copies of admins' calls undid later ones](late-copies-without-a-bound.md)
- [A late copy of an admin's call acted on what came after it](late-copy-of-an-admins-call.md)
- [A late copy of an old revision sealed its filing for ever](late-copy-seals-for-ever.md)
- [A late copy of a seal by filter acted again](late-copy-sweeps-again.md)
- [A late draft replaced a correction that another index had deleted](late-draft-replaces-sealed-correction.md)
- [A late lift ended a rule that had been made again](late-lift-ends-a-new-rule.md)
- [A write that S3 carried out late took a seal out of a backup](late-s3-write-unseals.md)
- [A late copy of a watermark brought back a removed writer](late-watermark-revives-writer.md)
- [A rule went on sealing after it was lifted](lifted-rule-seals.md)
- [A long import undid a correction that was made while it ran](long-import-undoes-a-correction.md)
- [A put that lost within its own commit was not listed as superseded](loser-in-one-commit-is-not-told.md)
- [An older import undid a new text file or redaction](older-import-undoes-a-text-file.md)
- [A late draft undid its correction, and a tie lost in silence](order-from-timing.md)
- [An overtaken batch failed its neighbours while the leader was slow](overtaken-batch-fails-its-neighbours.md)
- [Under a rule, an overtaken put deleted a confirmed correction](overtaken-put-deletes-a-correction.md)
- [A batch that a paused gateway had kept undid a correction](paused-gateway-undoes-correction.md)
- [A put in a paused gateway deleted a later revision](paused-put-deletes-a-later-revision.md)
- [A paused sweep deleted a correction](paused-sweep-deletes-a-correction.md)
- [A store without conditional writes could lose a backup's seals](plain-writes-to-s3.md)
- [A proxy's second copy of a finished import's write undid a correction](proxy-copy-undoes-import.md)
- [A writer's call that timed out in line lost its ops](python-watermark-passes-waiting-ops.md)
- [`import --redact` left the old text after a plain import of the same file](redaction-after-a-plain-import.md)
- [A repeated redaction passed although its revision had held the secret in between](repeated-redaction-misses-another-put.md)
- [A correction that was stamped before a restore lost in silence](restore-beats-an-early-stamp.md)
- [A restore put the backup's text over an acknowledged correction](restore-undoes-correction.md)
- [Python's change of roles was refused just after another](roles-refused-after-own-change.md)
- [A seal by filter deleted from the list that it had made before its question](seal-deletes-from-a-stale-list.md)
- [`seals settle` cleared doubts and texts that came after `seals doubts`](settle-clears-unseen-doubt.md)
- [A redaction that was cut into batches kept the earlier of two rows](split-redaction-keeps-earlier-row.md)
- [A put's stamp can be above every commit](stamps-from-the-future.md)
- [A long import replaced a text file that another had imported meanwhile](two-imports-one-id.md)
- [An import with no cache undid a correction when it was run again](unwritable-cache-undoes-correction.md)
- [A batch that waited for its connection undid a correction](waiting-connection-undoes-correction.md)
- [A Python writer and an import succeeded although their correction had lost](writer-confirms-a-lost-correction.md)
- [A filing that moved behind a wall stayed readable](moved-filing-stays-readable.md)
- [A patch replaced a change that had an older stamp, or was set back](patch-misses-a-change-of-its-field.md)
- [A piped import undid a correction, and dropped lines in silence](piped-import-undoes-a-correction.md)
- [A Python call that waited or read slowly undid a correction](python-call-takes-its-stamp-late.md)
- [A batch that got 409 was saved afterwards, and saved patches were called unsaved](refused-batch-lands-later.md)
- [A revoked key was answered if its body came slowly](revoked-key-answered-later.md)
- [Running `seals settle` again released or destroyed a text that nobody saw](settle-again-takes-unseen-text.md)
- [`import` and `encode` left a filing with the vectors of another text](vectors-of-another-text.md)
- [A writer's watermark passed a correction that had lost to its draft](watermark-passes-a-correction-with-a-low-stamp.md)
- [A new client's patch lost to a put from before it began](late-first-stamp-loses-patch.md)
- [A put undid a correction whose writer had begun earlier](put-undoes-correction-with-older-stamp.md)

## A seal by filter guessed which text it covered

Until 0.6.0 a rule deleted or veiled by what it could infer about drafts and history. [Rules withhold](../rules-withhold.md) replaced that design.

- [Accepting a loss ended the refill of a backfill](accept-loss-ends-another-refill.md)
- [A delete by id let a filing escape a rule](delete-wipes-trace.md)
- [A verdict left out doubts, so a settlement showed or sealed too much](doubts-that-a-verdict-left-out.md)
- [A veil over a hidden row listed no drafts](draft-behind-hidden-put.md)
- [After a forced recovery, a draft passed its veil](draft-passes-handed-over-veil.md)
- [An erasure took the vectors of a correction whose text was late](erasure-takes-corrected-vectors.md)
- [An erasure took a correction's vectors, or left veiled ones unnamed](erasure-under-veils-without-marks.md)
- [A hold gave a doubted draft's vectors once its redaction was found public](finding-gives-a-drafts-vectors.md)
- [A rule misses a filing that a seal by other values had deleted](forever-after-seal-by-another-field.md)
- [A rule missed a filing that was settled as sealed under an ended seal](forever-skips-settled-filing.md)
- [History is shown under another cluster's ended seal](history-shown-under-an-ended-seal.md)
- [A search gave back the vectors of a veiled draft](hold-gives-veiled-vectors.md)
- [An import after a restore hides a public filing](import-after-restore-seals-replaced-filing.md)
- [An import forgot that a text was found public](import-forgets-a-public-finding.md)
- [An imported rule sealed for ever a filing that the old cluster showed](imported-rule-seals-for-ever.md)
- [An import of seals guessed which puts a seal covered](imports-guess-at-stamps.md)
- [A rule made during a restore arrived as swept, and a match was shown](late-rule-not-swept.md)
- [A seal that follows a correction takes that correction's vectors once they are replaced](late-seal-takes-corrections-vectors.md)
- [A late writer's replay showed a veiled draft](late-writer-replays-a-veiled-draft.md)
- [Under an imported seal, a later matching revision cleared a receipt's hit](later-match-clears-cited-draft.md)
- [Finding a redaction public also cleared its draft](public-finding-clears-replaced-draft.md)
- [A text that was found sealed passed its veil, if it had once been found public](public-finding-outlives-sealed-one.md)
- [A put in doubt held up a Python writer's deletes](put-in-doubt-holds-up-deletes.md)
- [A put with a value in doubt stopped its batch, and left its filing public](put-in-doubt-is-refused.md)
- [A quiet doubt was listed without an id](quiet-doubt-has-no-id.md)
- [A read at a vector's own commit lacked that vector](read-at-withholds-public-vectors.md)
- [A receipt showed a withheld snippet again](receipt-shows-a-withheld-snippet.md)
- [A receipt showed a revision that a seal by filter was meant to cover](receipt-shows-expired-revision.md)
- [A restored cluster showed a sealed revision in the old cluster's receipt](receipt-shows-redacted-revision.md)
- [A receipt showed a doubted draft that was sent twice](receipt-shows-resent-draft.md)
- [Making a restored rule again deleted a filing that it would only have veiled](remade-rule-deletes-edit.md)
- [A rule that was made again after a loss hid a public filing](remade-rule-seals-a-replaced-revision.md)
- [A restored rule went on doubting after it was made again](remade-rule-still-doubts.md)
- [An imported lift left a twin rule standing, in silence](remade-rule-survives-imported-lift.md)
- [A lift that was repeated withheld public hits from receipts](repeated-lift-withholds-public-hits.md)
- [A rule sealed for ever a filing that had left its docket, when writers delivered again](replay-seals-for-ever.md)
- [A backfill without watermarks showed a revision that an imported seal covered](replay-without-watermarks-shows-a-sealed-revision.md)
- [An earlier put that was sent again made a veiled filing public](resent-draft-lifts-veil.md)
- [After a forced recovery, a shard's restart withheld public texts](restart-doubts-public-text.md)
- [A restore doubted a text that was found public and then sent again](restore-doubts-settled-text-again.md)
- [A restore forgot a row's drafts](restore-forgets-drafts.md)
- [A restore left a covered revision readable at its own commits](restore-keeps-a-covered-revision-readable.md)
- [A restore withheld a cited revision that no seal had matched](restore-seals-a-cited-revision.md)
- [A restore showed a draft that a later import had put in doubt](restore-shows-a-draft-in-doubt.md)
- [A restored cluster showed a draft's vectors that were sealed for good](restore-shows-sealed-vectors.md)
- [After a restore, the finding on a redaction cleared its draft](restored-finding-clears-replayed-draft.md)
- [After a restore, an edit showed a filing that a rule would have deleted](restored-rule-lets-an-edit-through.md)
- [A restore changed what a veil hides](restores-and-veils.md)
- [A revision above a doubt waited for its vectors unseen](revision-above-a-doubt-is-not-missing.md)
- [A rule deleted a public filing for ever because its writer was behind](rule-deletes-a-lagging-writers-filing.md)
- [A rule hid a public filing that had left its docket with the same revision or the same vectors](rule-seals-what-a-correction-uses.md)
- [`--forever` passed over the filings that `--through` had deleted](rule-skips-filings-sealed-through-a-revision.md)
- [A seal by filter passed over a veiled filing, and its matching correction was shown](seal-passes-over-veiled-filing.md)
- [A sealed finding's veil had the wrong drafts](sealed-finding-forgets-correction.md)
- [A sealed finding's veil travelled without the notes of lost drafts](sealed-finding-forgets-loser.md)
- [Settling a value's doubt as sealed took public text](settling-a-value-seals-too-much.md)
- [An edit into a sealed docket was deleted for ever during the sweep, but only veiled after it](sweep-timing-decides-a-delete.md)
- [A rule deleted a public filing whose history came unannounced](unannounced-history-is-deleted.md)
- [A read without a session withheld a correction's vectors until its text was readable](unread-correction-hides-vectors.md)
- [A later veil added a filing to a held search with `since`](veil-changes-held-news.md)
- [A veil hid a correction that added a time to a day](veil-hides-a-correction-with-a-time.md)
- [Veils hid too much, or too little](veils-hide-too-much-or-too-little.md)
- [After a call to withhold, a put closed the cluster](withhold-closes-the-cluster.md)
- [A call to withhold made every rule stop deleting](withhold-weakens-rules.md)
- [A draft with `only_if_newer` passed its revision's second veil](yielding-draft-passes-second-veil.md)
- [A rule that was lifted and released still withheld a later filing](lifted-rule-goes-on-withholding.md)
- [A mistaken rule took public hits out of receipts for good](mistaken-rule-strips-receipts.md)
- [A whole release of a rule failed for a filing that an admin had sealed](whole-release-named-what-nobody-can-settle.md)
- [A mistaken rule kept hits out of receipts that nobody could release](mistaken-rule-outlasts-its-release.md)

## A backup, restore or audit log left something out

State that lived in one place was not carried to the next cluster, or was carried in the wrong order. See [seals that travel](../seals-that-travel.md) and [one union](../restoring-by-union.md).

- [During an election, `accept-backup` skipped an index and reported success](accept-backup-skips-an-index.md)
- [An import of audit logs applied a batch that the log had refused](audit-import-lands-refused-batch.md)
- [An import of audit logs did not miss a whole gateway](audit-import-misses-a-gateway.md)
- [An import of audit logs did not miss a gateway's first or last file](audit-import-misses-last-file.md)
- [The audit log was not enough to repeat some lost seals](audit-log-cannot-repeat-seals.md)
- [Deletes that were copied from the audit log sealed other ids](audit-log-escapes-ids.md)
- [Seals from an audit log left a filing's next revision in view](audit-log-lacks-traces.md)
- [The audit log lacked deletes, holds that an erasure ended, and admins' reads](audit-log-misses-events.md)
- [A follower dropped a rule that had been made again](backup-drops-a-remade-rule.md)
- [A restored cluster searched by the default fields](backup-lacks-roles.md)
- [`seals export` from a closed cluster hid that it lacked seals](export-of-a-closed-cluster.md)
- [After a forced recovery, the follower took a rule out of the backup](follower-drops-lost-rule.md)
- [A follower took a rule out of its backup](follower-drops-rule-after-old-disks.md)
- [A seal that the shards kept through a recovery never reached the backup](follower-misses-kept-seals.md)
- [An import left out a standing rule, and succeeded](import-leaves-out-a-standing-rule.md)
- [A second import made a lifted rule again](import-revives-a-lifted-rule.md)
- [A lift on a restored cluster withholds public hits from the old one's later receipts](lift-withholds-later-receipts-of-the-old-cluster.md)
- [A rule that was lifted during a restore went on sealing in the new cluster](lifted-rule-survives-a-move.md)
- [A loss judged an inherited receipt by another cluster's time](loss-misjudges-inherited-receipt.md)
- [The runbooks for a new cluster left out waivers](move-drops-waiver.md)
- [Audit events went to a removed file](moved-log-loses-audit-events.md)
- [A seal by filter that left no rule did not bind another cluster](past-seals-stay-behind.md)
- [A power cut took confirmed seals out of the audit log](power-cut-drops-audit-events.md)
- [A forced recovery did not mark inherited receipt keys](recovery-skips-inherited-receipts.md)
- [A seal by filter that was repeated from the audit log bound no backup](repeated-past-seal-misses-backups.md)
- [A restore under a rule changed keyword scores](restore-changes-scores.md)
- [A restore that was killed in its last step could not be run again](restore-killed-in-last-step.md)
- [A restore named a time that lost puts, or seals](restore-names-the-wrong-time.md)
- [A restored cluster opened although the old one lost seals during the restore](restore-opens-though-its-source-closed.md)
- [A restore sealed by a rule that a forced recovery had revived](restore-seals-by-a-revived-rule.md)
- [No log named the key that placed a seal by filter](seal-by-filter-names-no-key.md)
- [A restored cluster's seals missed receipts from a faster clock](seal-misses-inherited-receipts.md)
- [Searches during a restore got part of the filings](searches-during-a-restore.md)
- [What a restore copied from the old cluster escaped a later seal, or met a lifted rule](second-run-copies-too-early.md)
- [A seal was confirmed while its audit event was only in memory](stalled-audit-log-loses-seal.md)
- [Under lag, a call to withhold bound no backup](withhold-under-lag-binds-no-backup.md)
- [A failed sync of the audit log confirmed its lines](failed-sync-counts-as-logged.md)
- [A follower ended at its folder's first write error](follower-ends-at-first-disk-error.md)
- [A follower saved no more seals once a mistaken recovery was undone](follower-stalls-after-undone-recovery.md)
- [In a JSON log, the guide's search for a filing's readers found nobody](json-log-hides-who-read.md)
- [The log of reads lacked the filings that facets and warnings quote](quoted-values-missing-from-audit.md)
- [The log of reads lacked the filing of `like`, and one that a refusal named](reads-missing-from-audit.md)
- [With no gateway running, a restore opened the cluster before a late rule was swept](restore-without-gateway-opens-unswept.md)
- [A gateway's first event was joined to a torn line](torn-log-line-joins-next-run.md)
- [A copy of a backup hid that its follower had stopped](copied-backup-hides-stopped-follower.md)
- [Each late follower added a copy of all deletes](late-follower-copies-all-deletes.md)
- [A follower on S3 went on after its backup was gone](s3-follower-outlives-its-backup.md)
- [A held-up follower took a seal out of a backup](second-follower-takes-seal-out.md)
- [A restore over a slow link always lost to the running follower](slow-restore-loses-to-follower.md)
- [The log of reads had no trace of a large docket's number](common-values-missing-from-audit.md)
- [Scores were wrong after a handover](handover-drops-sealed-text-from-scores.md)
- [A restore showed a walled draft's vectors beside its correction](restore-forgets-corrections.md)

## Two histories were taken for one

After lost or old disks, a node, a client or a commit number from one history was trusted in another. See [the fence](../the-fence.md) and [strays](../strays.md).

- [A gateway that restarted just after a forced recovery had to be adopted again](adoption-lost-at-a-restart.md)
- [A node panicked if it was adopted while it renewed a mandate](adoption-panics-a-writer.md)
- [Cursors went on from commits that a forced recovery had lost](cursors-outlive-lost-commits.md)
- [Emptied nodes were stuck beside a recovery that was forced by mistake](emptied-nodes-beside-a-mistaken-log.md)
- [With four of five voters stopped, the last two can't return](five-voters-cannot-return.md)
- [A voter that was forced by mistake showed as ready](forced-voter-shown-ready.md)
- [A recovery that was forced by mistake on a true voter took the cluster over](forced-voter-takes-over.md)
- [A voter that had gone on alone took the true leader's entries](forked-voter-takes-appends.md)
- [A gateway needs a restart if a recovery resumes below the commits that it saw](gateway-ahead-of-a-recovery.md)
- [After a handover, a filing was missing since its first, deleted revision](handover-backdates-missing-filing.md)
- [A handover left out a delete that another index had too](handover-drops-own-delete.md)
- [A handover made a filing missing only since then](handover-restarts-missing-since.md)
- [A handover brought back the vectors of an erased filing](handover-returns-erased-vectors.md)
- [After a forced recovery, a partition could be searched by another codebook's cells](hint-from-another-codebook.md)
- [After 32 restarts, a hold could pin other commits than were asked for](hold-on-other-commits-after-restarts.md)
- [An import succeeded although the cluster had lost its batches](import-misses-lost-batches.md)
- [`init` founded a second log on a spare](init-on-a-spare.md)
- [A forced recovery wiped the only replica that had the lost writes](last-copy-refilled.md)
- [Five losses that were reasoned from the code](losses-only-reasoned.md)
- [After a forced recovery, one lost batch stopped its index for good](lost-batch-stops-an-index.md)
- [A silent gateway hid that a Python client's session was lost](lost-session-is-swallowed.md)
- [A session with a lost commit was accepted once it was merged with a later one](merged-session-hides-lost-commit.md)
- [A new gateway followed a voter's disk from when it was the only one](new-gateway-follows-old-disk.md)
- [A gateway that started could follow a log that was forced by mistake](new-gateway-follows-rival-log.md)
- [An old bookmark made import skip filings that had been replaced or lost](old-bookmark-skips-filings.md)
- [A former sole voter with an old disk never found the cluster again](old-disk-never-finds-the-cluster.md)
- [One old disk of three forked the log, if the cluster once had one voter](old-disk-of-a-sole-voter.md)
- [Most voters returned with old disks, and a seal vanished even for its own session](old-disks-of-most-voters.md)
- [A cluster opened before a confirmed rule was swept](opened-before-rule-is-swept.md)
- [A cluster could be opened before its shards had given back lost deletes](opened-before-the-handover.md)
- [A cluster opened while the only shard that had seen a delete was down](opened-while-witness-is-down.md)
- [A recovery that named former voters threw away a newer log, or never served](recovery-from-former-voters.md)
- [A forced recovery brought a lifted rule back, which sealed public filings for ever](recovery-revives-a-lifted-rule.md)
- [A forced recovery that named a former voter was accepted on a healthy cluster](recovery-through-a-former-voter.md)
- [Repeated forced recoveries left running nodes out](repeated-recoveries-leave-nodes-out.md)
- [Frozen voters confirmed writes after a forced recovery](replaced-log-resumes.md)
- [A replaced log ran on beside the forced one](replaced-log-runs-on.md)
- [After a restart of the voters, a finished seal's last call gets 404](restart-disowns-finished-seal.md)
- [A voter that had not recovered denied a finished erasure](restarted-voters-deny-an-erasure.md)
- [A sole voter that restarted in its drain asked only itself for a leader](retired-sole-voter-asks-only-itself.md)
- [A retired voter kept nodes on an old map for seconds](retired-voter-serves-old-map.md)
- [A recovery that was forced out of sight of the voters took the cluster over later](rival-recovery-takes-over.md)
- [A cluster that may have lost seals answered searches at once](searches-after-lost-seals.md)
- [The second recovery that a stranded replica asked for was refused](second-recovery-refused.md)
- [A session from another cluster failed every call, for good](session-from-another-history.md)
- [A forced recovery stopped every shard, and their advice destroyed the only copies](shards-ahead-of-a-recovery.md)
- [Three parts were not ready for commit numbers that skip](skipped-numbers-surprise-others.md)
- [A voter that was stopped cleanly could not return if another was stopped after it](stopped-voter-cannot-return.md)
- [A voter that was stopped cleanly waits for one that has crashed since](stopped-voter-waits-for-crashed-one.md)
- [A sweep waited for a commit that a recovery had lost](sweep-waits-for-a-lost-commit.md)
- [A shard that waited to be adopted did not close the cluster](waiting-stray-closes-nothing.md)
- [After a forced recovery, watermarks hid lost batches](watermarks-hide-lost-batches.md)
- [One old shard disk made a second cluster](old-shard-disk-second-cluster.md)
- [`open` did not wait for a shard that had joined in the lost commits](open-ignores-unlisted-shard.md)
- [A second loss had the writers deliver again from 1969](second-loss-says-1969.md)
- [After a leader was cut off, `since` and `changes` disowned a commit that the last answer gave](since-refuses-own-commit.md)

## A time was trusted too far

Staleness or order rested on a clock, a watermark or an arrival time that did not show what it seemed to. See [lag and staleness](../lag-and-staleness.md).

- [After the log's clocks were ahead, a backup claimed seals that it lacked](backup-dated-in-the-future.md)
- [A node whose clock said 1970 could not join](clock-1970-locks-node-out.md)
- [While clocks were set back, what came after passed for earlier](commit-times-tie.md)
- [Sealing an earlier revision of a waived filing ended its waiver](earlier-seal-ends-waiver.md)
- [An edit ended a waiver](edit-ends-waiver.md)
- [Each edit made a missing filing look newly missing](edit-resets-missing-since.md)
- [A change of leader expired a commit that a search had just been given](election-ends-holdback.md)
- [An erasure took a document out from under its waiver](erasure-ends-waiver.md)
- [A partition that was a minute behind failed every search, and lag refused every hold](lagging-partition-fails-all.md)
- [A tick that a cut held up hid the cut from staleness](late-tick-hides-a-cut.md)
- [A writer's lead was added to the staleness of older commits](lead-ages-older-commits.md)
- [An outage after a stall was added to one commit's staleness](outage-after-a-stall-inflates-staleness.md)
- [Wrong clocks showed a sealed draft's vectors](past-vectors-and-clocks.md)
- [A read's limit missed a filing that a lagging index had saved](read-limit-misses-lagging-index.md)
- [A forced recovery told the admin to go back to a time in the future](recovery-names-too-late-a-time.md)
- [A restored cluster reported less staleness than its source](restore-understates-staleness.md)
- [A gateway's slow clock hid a lost seal from the runbook](slow-clock-hides-lost-seal.md)
- [A slow leader and two slow clocks made staleness too low](slow-leader-understates-staleness.md)
- [Slow replies were taken for wrong clocks](slow-replies-look-like-wrong-clocks.md)
- [After a forced recovery, staleness could be too low](staleness-after-a-recovery.md)
- [Staleness was judged before an answer's slow work](staleness-judged-before-slow-work.md)
- [Four ways in which staleness might be too low](staleness-that-nobody-can-know.md)
- [A takeover by a fast machine hid a writer's backlog](takeover-drops-clock-lead.md)
- [A gateway's throttle misread the lag in three ways](throttle-misreads-lag.md)
- [Four places compared two clusters' clocks](times-of-two-clusters.md)
- [An index that knew no writers counted as fresh while edits were lost](unknown-writers-losses-hidden.md)
- [A waiver granted after a seal covers later revisions](waiver-after-far-seal.md)
- [Three wrong clocks cost more than they had to](wrong-clocks-overstate.md)
- [A new follower's lag counted as none](new-follower-hides-its-lag.md)
- [A saved search said "0 new filings" while an index was a day behind](saved-search-hides-a-stalled-index.md)
- [Staleness missed an edit that other indexes already had](staleness-misses-edit.md)

## A copy was counted that was not there

A node was called ready, or a copy safe, by a report that did not look at the disk or the link. See [copies follow their disks](../copies-follow-disks.md).

- [A spare with a full disk was made a voter, and never replaced](broken-spare-voter.md)
- [A shard whose disk hung or was read-only stayed ready](dead-disk-stays-ready.md)
- [A spare that nobody could call was made a voter, and waited for](deaf-spare-is-chosen.md)
- [A shard was drained while it kept a needed copy](drained-trader.md)
- [A draining voter was `ready` with an empty disk](draining-voters-not-refilled.md)
- [Trimming left each replica behind in a different index](each-replica-behind-in-another-index.md)
- [An erasure during a trade deleted a needed copy](erasure-during-a-trade.md)
- [An erasure made a lagging replica copy its whole partition](erasure-wipes-lagging-replica.md)
- [`forget` accepted a partition's last copy](forget-the-last-copy.md)
- [A long stop cancelled a log node's drain](long-stop-cancels-a-drain.md)
- [A shard that moved early was given another partition](moved-shard-abandons-partition.md)
- [A shard at a new address counted as two replicas](moved-shard-counts-twice.md)
- [Status showed three ready voters while there was one](new-voters-ready-too-soon.md)
- [A spare that died while it became a voter stopped all writes](newcomer-dies-writes-stop.md)
- [A pause cancelled a drain](pause-cancels-a-drain.md)
- [A paused gateway confirmed a batch that had no copy left](paused-gateway-orders-a-lost-batch.md)
- [`/readyz` was 200 while no search worked](ready-while-no-search-works.md)
- [Restarting all log nodes together could leave a hole in every archive](restart-leaves-a-hole-in-the-archives.md)
- [A useless copy of one partition stops another](useless-kept-copy-stops-partition.md)
- [Losing one zone lost acknowledged puts](zone-holds-both-copies.md)
- [`admin voters 5` first put three voters in one zone](five-voters-crowd-one-zone.md)
- [No spare took over from a last replica whose disk hung](hung-last-replica.md)
- [The last gateway said that it was safe to stop](last-gateway-safe-to-stop.md)
- [A split or a drain left a partition in one zone](split-leaves-one-zone.md)
- [The status named no shortfall when one zone had most of the voters](status-misses-crowded-voters.md)
- [Going down to three voters kept two whose disks failed](fewer-voters-keep-failing-ones.md)

## A split met another change

The map and the shards disagreed about a split after a cancel, a loss or an upgrade. See [live splits](../live-splits.md).

- [A split that had served could be cancelled, and then switched all the same](cancel-after-forgotten-switch.md)
- [A cancel after a forced recovery put a partition's filings out of reach](cancel-after-recovery-strands-parent.md)
- [Cancelling a stalled split made the cluster switch to it](cancel-switches-to-empty-partitions.md)
- [A cancelled split's child came back with the old words](cancelled-child-misses-the-resplit.md)
- [A cancelled split took effect by itself](cancelled-split-switches-by-itself.md)
- [A split's child kept the old words](child-misses-the-resplit.md)
- [After a recovery that forgot a split, the children waited for each other](children-wait-for-each-other.md)
- [A split's copy that 0.4.0 began could keep the old words](early-copy-misses-the-resplit.md)
- [A forced recovery brought back a cancelled split](recovery-resumes-cancelled-split.md)
- [After a forced recovery, a retiring parent could not fill an empty child](retiring-parent-offers-no-basis.md)
- [A split stayed in `retiring` when a child lost a shard and the leader changed](split-stays-in-retiring.md)
- [One trailing replica stalled a split for good](trailing-child-stalls-split.md)

## Making room needed room

A full disk or table stopped the very work that would have freed it. See [the reserve](../a-reserve-for-todays-seals.md).

- [Deletes could not free a disk that short filings had filled](deletes-wedge-a-full-shard.md)
- [The doubts of a seal by filter wedged a full shard](doubts-wedge-a-full-shard.md)
- [A disk that had filled itself could not rewrite its own files](files-too-large-for-their-disk.md)
- [A disk that edits had filled was never freed](full-disk-never-frees.md)
- [A parent with a full disk lent nothing to its children](full-parent-never-lends.md)
- [A replica with a full disk keeps sealed batches on the log](full-replica-keeps-batches-on-the-log.md)
- [A spare shard with a full disk blocked a takeover](full-spare-shard.md)
- [An index with 4,096 writers took no write after a forced recovery](full-writers-stop-deletes.md)
- [A hold keeps keyword puts refused after their cause is deleted (open)](hold-keeps-deleted-names.md)
- [Deletes stopped when the log nodes' disks had no inodes left](no-inodes-stops-deletes.md)
- [No rule could be lifted once ended seals had filled their room](no-room-to-lift-a-rule.md)
- [A log that was rotated on a full disk lost its reserve](rotation-loses-the-log-reserve.md)
- [A shard with no inodes left stayed a copy](shard-without-inodes.md)
- [A trade on a filling disk deleted a needed copy](trade-on-a-full-disk.md)
- [A log that was full during a handover stayed full](unordered-batch-keeps-the-log-full.md)
- [Puts were refused while two thirds of a shard's disk were free](waiting-vectors-count-thrice.md)
- [While the shards' disks were full, a new shard could not join](full-disks-keep-shard-out.md)
- [One shard's full disk stopped every erasure from finishing](full-shard-blocks-erasure.md)
- [A migrating shard asked for the room of its next file only](migration-understates-lacking-disk.md)

## Work, memory or input had no bound

Something that a client controls could grow without limit, ignored its deadline, or reached a panic.

- [Sorted, collapsed searches filled the memory of a shard](collapsed-searches-fill-memory.md)
- [Distinct words and names of fields filled a shard's memory](distinct-words-fill-memory.md)
- [Making a field's indexes, sorting, and looking up cases ran past the deadline](field-indexes-outlive-deadlines.md)
- [A search of a field ran on past its deadline](field-search-outlives-deadline.md)
- [A hold made shards keep memory for every later filing](hold-leaks-memory.md)
- [An HTTP/2 client that stopped reading kept the gateway's budget for answers](http2-client-stalls.md)
- [Idle clients kept a gateway from reaching a restarted shard](idle-clients-use-all-files.md)
- [`seals import` was quadratic in the number of rules](importing-many-rules-is-quadratic.md)
- [A long docket number aborted the gateway](long-docket-aborts-gateway.md)
- [Sorting or counting long values filled a shard and a gateway](long-values-fill-memory.md)
- [A malformed rule that 0.4.0 had imported aborted the gateway that listed it](malformed-rule-aborts-listing.md)
- [Many writers of new words aborted a small shard](many-writers-abort-a-small-shard.md)
- [One search took memory for all that it matched](one-search-keeps-all-its-matches.md)
- [Parked searches took a shard past its memory](parked-searches-fill-a-shard.md)
- [The Python client's connections ran out](python-pool-fills.md)
- [One query held a gateway's thread for hours](query-parse-never-ends.md)
- [A filter of ranges ran on past its deadline](range-filter-outlives-deadline.md)
- [Five kinds of read could not be stopped](reads-outlive-deadlines.md)
- [One key's listings of holds, or its large searches, filled the nodes' memory](rushes-fill-memory.md)
- [A seal of one filing's many drafts stopped every replica](seal-of-many-drafts-stops-shards.md)
- [Many snippets of one huge filing filled a shard's memory](snippets-of-a-huge-filing-fill-memory.md)
- [A text that made the splitter panic would have stopped its partition for good](splitter-panic-stops-a-partition.md)
- [A stalled reader of its log hung the whole gateway](stalled-log-hangs-gateway.md)
- [The filters of tombstones grew in memory for ever](tombstone-filters-grow-for-ever.md)
- [A bulk delete stopped all searches until long after it ended](bulk-delete-stops-searches.md)
- [Listing changes took the square of their number](changes-are-quadratic.md)
- [One check took gigabytes of a gateway's memory](check-multiplies-quotations.md)
- [Corrected filings stalled all searches while an older hold lasted](corrections-under-a-hold-stall-searches.md)
- [A hold that was placed during lag made its searches scan every filing](hold-placed-in-lag-scans-the-table.md)
- [One key's snippets of long filings got another key refused](long-snippets-are-not-shared.md)
- [With a token for each analyst, overload halved the answers](many-callers-defeat-shedding.md)
- [Making rules one after another stopped all keyword puts](new-rules-starve-keyword-puts.md)
- [Acknowledged batches of new words aborted a shard at every start](new-words-abort-shard-for-good.md)
- [Redactions that one fleet had yet to deliver stalled all searches](redactions-under-lag-stall-searches.md)
- [A warning about a filter visited every filing](warning-scans-every-filing.md)
- [Withheld filings with no vectors stalled all searches](withheld-without-vectors-stall-searches.md)
- [The keyword stage judged every near-duplicate](keyword-stage-judges-every-copy.md)
- [A redacted filing cost searches more for good](redacted-filings-stay-slow.md)
- [Silent connections kept new clients out of a gateway with TLS](silent-sockets-block-tls.md)
- [Unread HTTP/2 answers took a gateway's memory with no bound](unread-answers-fill-a-gateway.md)
- [A dense search among near-duplicates cost three exact scans, and with a phrase took seconds](crowd-dearer-than-exact.md)
- [Retiring the last watermark stalled searches](retired-watermark-stalls-searches.md)
- [One sealed crowd made every dense search dearer](sealed-entries-latch.md)
- [On a slow link, a correction lost to a draft from before it began](slow-link-loses-correction.md)

## A wait did not allow for slowness

A fixed timeout, or a retry that began again from nothing, never succeeded under lag or on a slow or cut link.

- [A backup never ended on a link of 10 Mbit/s](backup-on-a-slow-link.md)
- [A backup never ended below 2 Mbit/s](backup-on-a-thin-link.md)
- [The async client took its own busy event loop for a dead gateway](busy-loop-times-out-connections.md)
- [One cut link to a leader stopped a gateway's writes, and a shard's restart](cut-from-the-leader.md)
- [A writer held its seals behind puts that got 503](deletes-wait-behind-a-503.md)
- [A seal never ended on a shard with millions of distinct values](doubts-time-out-a-seal.md)
- [With a hold and a lagging index, `tidemark erase` began nothing](erase-refused-under-lag.md)
- [An erasure never ended while an index lagged](erasure-starves-under-lag.md)
- [A read of an expired commit got 503 while a replica lagged](expired-read-times-out.md)
- [A follower whose copy outlasted the log copied for ever](follower-never-catches-up.md)
- [A shard caught up several times slower than its thin link allowed](hedges-fill-a-thin-link.md)
- [An idle gateway went on refusing searches after a rush](idle-gateway-keeps-shedding.md)
- [One node that could not clean itself stopped every later erasure](one-node-stops-all-erasures.md)
- [Refilling a voter over thin links stalls writes](refill-on-thin-links-stalls-writes.md)
- [A revision that was sent again and again kept a rule from sealing](rule-starved-by-a-resent-revision.md)
- [Under lag, a seal deleted a docket and said that nothing matched](seal-under-lag-says-nothing-matched.md)
- [`check --shared` made other users' limited searches fail](shared-check-causes-refusals.md)
- [Clients on slow links were cut off](slow-clients-cut-off.md)
- [A leader with slow links stayed the leader](slow-leader-stays.md)
- [Round trips of over 250 ms between voters stopped all commits](slow-links-stop-commits.md)
- [A new voter that needed over 20 s for a snapshot started again for ever](slow-newcomer-never-joins.md)
- [A seal by filter never ended if one pass took a shard over 5 s](slow-pass-starves-a-seal.md)
- [A sweep hid nothing while the keyword index lagged](sweep-never-ends-under-lag.md)
- [Later revisions starved a sweep](sweep-starved-by-later-revisions.md)
- [An unfinished erasure stops the last replica](unfinished-erasure-stops-last-replica.md)
- [A busy partition dropped a replica that it needed](busy-partition-drops-a-needed-replica.md)
- [One cut link between two voters stopped every erasure](cut-voter-blocks-erasure.md)
- [Each election put off the replacing of dead nodes](elections-put-off-repairs.md)
- [A shard whose disk hung during a copy stopped every erasure](hung-borrower-blocks-erasure.md)
- [A leader that could not reach the shards confirmed no write](leader-cut-from-shards.md)
- [Moved shards and an emptied voter waited for each other](moved-shards-and-emptied-voter.md)
- [Under a steady lag of 7 s, nothing could be settled or exported](settling-never-ends-under-lag.md)
- [Frequent calls of `erase` erased nothing](each-erase-restarts-the-last.md)
- [An ordinary edit failed the wait for an erasure](edit-fails-erasure.md)
- [After a restart, an erasure counted a draft that was gone](restart-counts-erased-draft.md)

## Erasure missed a place

Sealed content survived somewhere that was thought to have none. See [erasure](../erasure.md).

- [Sealed vectors stayed on disk as centroids](centroids-of-sealed-vectors.md)
- [An erasure left the id of a sealed filing that a hold could see](erased-id-stays.md)
- [After an erasure, log nodes kept the value by which a filing was sealed](erased-value-stays-in-raft-log.md)
- [An erasure kept a draft that had expired before its seal](erasure-keeps-an-expired-draft.md)
- [An erasure left the id of a filing that had been in doubt](erasure-leaves-doubted-id.md)
- [One failed removal stopped every later erasure](failed-removal-blocks-erasure.md)
- [Nodes were ready with erased content](ready-with-erased-content.md)
- [A sorted page's receipt gave out a field of a sealed filing](receipt-cursor-shows-sealed-field.md)
- [An erasure counted no withheld filing while a draft was on disk](erasure-forgets-stored-draft.md)
- [An erasure left the id in a doubt of 0.5.0](erasure-keeps-id-of-old-doubt.md)
- [0.5.0's wait for an erasure succeeded with withheld text stored](old-clients-miss-withheld-filings.md)

## An error was dropped or misnamed

Damage, a failure or an unknown outcome was taken for success, or reported as something else.

- [A volume that was away for seconds left a backup that could not be restored](backup-volume-away.md)
- [Into a closed pipe, commands exited with 0 and their work undone](closed-output-exits-0.md)
- [A table that was cut to nothing was passed over in silence](cut-table-counts-as-empty.md)
- [Log nodes counted and copied a damaged parked file](damaged-parked-file-spreads.md)
- [A shard with damaged tombstones counted as a copy](damaged-tombstones-pass-as-ready.md)
- [A shard that restarted during an erasure aborted at every start](erase-assertion-crash-loop.md)
- [`erase --wait` waited for ever for a partition with no replica](erase-wait-names-no-shard.md)
- [An erasure that took in later seals did not say what it waited for](extended-erasure-names-no-cause.md)
- [A failed probe ended the gateway](failed-probe-ends-gateway.md)
- [One failed read of tombstones stopped a sound shard](failed-read-condemns-store.md)
- [A folder without its `membership` was accepted in another role](folder-in-the-wrong-role.md)
- [A follower did not report changes of the cluster key](follower-silent-on-keys.md)
- [`forget` called a stopped node running](forget-calls-a-stopped-node-running.md)
- [A backup passed over a container's credentials](half-of-s3-credentials.md)
- [A stopped import said that filings were saved which it had never sent](import-claims-unsent-filings.md)
- [`--id-prefix` did nothing to rows, and other options of import fell short](import-options-without-effect.md)
- [Three ordinary JSON Lines files were refused without the cause](import-refusals-hide-the-cause.md)
- [Import's check and closing report left things out](import-report-leaves-things-out.md)
- [An imported rule was not checked](imported-rule-is-not-checked.md)
- [`seals lift` said that there was no such rule, after lifting it](lift-reports-no-such-rule.md)
- [Import called a zstd file with a long window damaged](long-zstd-window-called-damaged.md)
- [Python reported a removal that had worked as refused](lost-answer-reported-as-refusal.md)
- [A made-up cursor told of a sealed filing](made-up-cursor.md)
- [A missing manifest made a store delete its segments](missing-manifest.md)
- [A missing copy of `membership` was not written again](missing-membership-not-mended.md)
- [A misspelt field under `$not`, `sort` or `collapse` did nothing, in silence](misspelt-exclusion-is-silent.md)
- [A misspelt value beside a right one got no warning](misspelt-value-in-a-list.md)
- [Options in a call's address were dropped](options-in-the-address.md)
- [A sound Parquet file was refused as damaged](parquet-empty-page.md)
- [One flipped bit in a Parquet file dropped rows, or aborted import](parquet-flipped-bit.md)
- [Import took a Parquet column under a damaged name](parquet-name-is-damaged.md)
- [A saved write was reported as refused](python-refusal-hides-saved-write.md)
- [`import --redact` of one file of a folder redacted nothing](redaction-of-an-unknown-id.md)
- [Slips in S3's settings got messages that did not name them](s3-errors-hide-the-cause.md)
- [One passing refusal from S3 ended the follower](s3-refusal-ends-follower.md)
- [A round of scrubbing never ended under steady writes](scrubbing-follows-new-files.md)
- [`seals import` from a pipe imported nothing, and reported success](seals-import-from-a-pipe.md)
- [`--sort filed:DESC` did not sort](sort-direction-ignored.md)
- [A shard with an unreadable sector stayed ready](unreadable-sector.md)
- [Import took an unreadable compressed table for an empty one](unreadable-table-counts-as-empty.md)
- [A gateway that missed a forced recovery blamed the voters](waiting-gateway-blames-the-voters.md)
- [A model of the wrong kind was refused only after its download](wrong-model-is-downloaded.md)

## An earlier release was imitated

Old holds, cursors and files were read by rules that were kept beside the new ones. [One level](../one-level.md) replaced that design.

- [Some answers could not be repeated, and did not say so](answer-that-cannot-repeat.md)
- [An upgrade ended the cursors of held searches](held-cursor-refused-after-upgrade.md)
- [After the upgrade from 0.1.0, held searches quoted other passages](held-snippets-change.md)
- [A hold of 0.2.0 could give another answer with no warning](hold-of-0.2.0-has-no-warning.md)
- [A search under a hold of 0.3.0 found other hits than were cited](hold-read-in-a-new-way.md)
- [Corrected readings changed answers under holds of 0.5.0](new-readings-change-holds.md)
- [A new rule deleted a filing that its filter did not list](new-rule-rounds-long-numbers.md)
- [Restoring a backup of 0.3.0 hid a correction](old-backup-hides-a-correction.md)
- [A backup of format 1 or 2 understated staleness](old-backups-understate-staleness.md)
- [A receipt of 0.3.0 showed veiled text after a restore](old-receipt-shows-a-veiled-filing.md)
- [A rule of an earlier release could not be made again](old-rule-cannot-be-made-again.md)
- [A cursor from before the upgrade could skip or repeat hits](unsigned-cursor-shifts-its-list.md)
- [An upgrade gave a damaged parked file a matching checksum](upgrade-blesses-damaged-parked-file.md)
- [After the upgrade, replicas disagreed on what was new](upgrade-splits-replicas-on-news.md)
- [After an upgrade from 0.3.0, voters could differ on a refill](voters-differ-on-a-refill.md)

## Import guessed at a value

A cell or column had two readings, and import chose one. It is now [exact, or refuses](../import-exact-or-refused.md).

- [A filing with blank token vectors was scored zero and buried](blank-vectors-bury.md)
- [`--blank-vectors` replaced real vectors with zeros](blank-vectors-replace-real-ones.md)
- [Import could not choose between a column and a member of its name](column-and-member-of-one-name.md)
- [Lists in square brackets were stored as one text, and seals missed them](csv-lists-in-brackets-stored-as-text.md)
- [Import stored dates in an unknown form under a neutral name](dates-in-an-unknown-form.md)
- [Numbers in a `fields` cell were rounded](fields-cell-rounds-numbers.md)
- [Of several columns, import picked one with no value](first-filled-picks-no-value.md)
- [A file with no digit in its name lost its folder's column](folder-column-dropped.md)
- [A data frame's docket `12345.0` escaped a seal](frame-docket-escapes-seal.md)
- [`--ignore` dropped a field that was picked under another name](ignore-drops-a-renamed-field.md)
- [Import dropped or respelled what a seal names](import-drops-or-respells-what-seals-name.md)
- [Import dropped the values beside a nested text](import-drops-values-beside-text.md)
- [Import took a database's `\n` for a letter](import-keeps-a-dumps-escapes.md)
- [Import kept a sign for no value in a text](import-keeps-null-in-text.md)
- [Import took statutes for dates, and enlarged text for hidden](import-refuses-statutes-and-zooms.md)
- [Import stored a program's syntax as a list's items](import-stores-list-syntax.md)
- [Import stored dates, numbers and lists that no filter could find](import-stores-unreadable-values.md)
- [Import took a second header in another order for a row](import-takes-second-header.md)
- [Local times of the type INT96 were taken for UTC](local-int96-moves-a-day.md)
- [A Delta table's file was imported if it was alone or renamed](lone-delta-file-is-imported.md)
- [Import dropped or refused what stood beside a picked value](nested-values-dropped-or-refused.md)
- [Import respelled dockets from Parquet's decimals and small floats](parquet-respells-dockets.md)
- [Import took a Parquet time with no zone for UTC](parquet-time-is-taken-for-utc.md)
- [Columns from pandas were stored wrongly, and seals missed them](parquet-values-escape-seals.md)
- [A Parquet time with a zone moved to another day](parquet-zone-moves-day.md)
- [The columns of one picked field shared a type](picked-columns-share-a-type.md)
- [A picked docket was changed or dropped, so a seal missed it](picked-docket-escapes-seal.md)
- [Import stored a spreadsheet's date as a number under a neutral name](renamed-date-is-unchecked.md)
- [A Delta table's files brought back its deleted rows](table-files-show-deleted-rows.md)
- [A folder's column was lost above a plain folder](folder-column-above-a-plain-folder.md)
- [`patch` stored names and values otherwise than import](patch-has-its-own-parser.md)
- [A file with no digit in its name lost a far folder's column](far-folder-column-dropped.md)

## Import guessed at how a page looks

Markup joined or split words, or hid text that import then stored. See [harmless styles](../harmless-styles.md).

- [Import joined words that CSS sets apart](css-boxes-join-words.md)
- [Import took HTML for prose, and phrases then missed it](html-imported-as-words.md)
- [Import joined table cells, and footnote numbers to sections](import-joins-cells-and-footnotes.md)
- [Import made one word of a struck word and its replacement](import-joins-struck-words.md)
- [Import ended no paragraph at an unknown XML element](import-joins-xml-paragraphs.md)
- [Import stored text that was hidden in other ways](import-misses-ways-to-hide-text.md)
- [Import stored text under a box or an image](import-stores-covered-text.md)
- [Import stored text that a style sheet hides](import-stores-hidden-text.md)
- [Indented XML got paragraphs within a sentence](indented-markup-makes-paragraphs.md)
- [A linked part of a citation became a footnote's number](linked-number-becomes-a-footnote.md)
- [Import joined redlines and footnote letters, and misread some tags](markup-joins-more-words.md)
- [Import joined words at a page mark, and split them at inline elements](markup-joins-or-splits-words.md)
- [Import stored a name under a black bar](name-under-a-black-bar.md)
- [Import made a parallel reporter's page look like the opinion's own](parallel-page-loses-its-star.md)
- [Import kept tags as words, and dropped remarks as tags](tags-and-prose-confused.md)
- [Import stored white text after a coloured row](white-text-after-a-row.md)
- [Import stored more kinds of hidden text](import-stored-more-hidden-text.md)
- [Readable words of a scan were dropped](ocr-words-in-plain-sight-dropped.md)
- [OCR words under a box in the scan were stored](ocr-words-under-a-box-in-the-scan.md)
- [A PDF form was stored blank, or with its old values](pdf-form-values-dropped-or-stale.md)
- [A PDF table lost its rows' numbers](pdf-row-numbers-dropped.md)
- [A spaced heading was stored letter by letter](pdf-spaced-letters-split-words.md)
- [A PDF table's dates left their rows](pdf-table-read-by-columns.md)
- [Letters that a font does not name were stored as garbage](pdf-unnamed-letters-stored.md)
- [A scanned page was lost with no warning](scanned-page-lost-under-a-stamp.md)
- [Two layers of OCR were stored as scraps](two-ocr-layers-made-scraps.md)
- [A Word file's footnotes got the wrong numbers](word-footnotes-misnumbered.md)
- [A Word form lost its ruling](word-form-fields-dropped.md)
- [Word's numbered headings were dropped or changed](word-numbered-headings-lost.md)
- [Raised digits changed a Word file's numbers](word-raised-digits-joined.md)
- [Footnotes' calls in XML broke phrases](xml-calls-broke-phrases.md)
- [A wide OCR word dropped its neighbours](a-wide-ocr-word-dropped-its-neighbours.md)
- [Three plain kinds of PDF page were misread](plain-pdf-pages-misread.md)
- [Word's numbers were changed by the reader](word-numbers-changed-by-the-reader.md)
- [A PDF list that filled its page lost its numbers](pdf-list-loses-its-numbers.md)
- [Word text was stored though its row or another frame hid it](word-row-cuts-off-stored-text.md)
- [Word text was stored from under a black frame, where either frame had grown](word-frame-grows-under-a-bar.md)

## Equal values were spelled differently

A filter or a seal compared spellings or rounded numbers. See [what filters mean](../what-filters-mean.md).

- [Long whole numbers were compared as doubles](long-numbers-collide.md)
- [Long numbers were shown rounded](long-numbers-shown-rounded.md)
- [A NumPy year or month was sent as its first day](python-month-is-first-day.md)
- [NumPy times in nanoseconds were stored as numbers](python-numpy-dates.md)
- [A range from a year to `now`, and a bound with a space, were misread](range-bounds-misread.md)
- [A range from a date to `now` matched nothing](range-from-date-to-text.md)
- [A seal by filter passed over values that it could not read](seal-misses-spelled-values.md)
- [A time that could not be read counted as midnight](unread-time-is-midnight.md)
- [A seal over HTTP left other spellings public in silence](values-in-doubt-stay-public.md)

## Legal text had two readings

A sign, name, citation or page mark was read by its neighbours alone. See [the grammar](../citation-grammar.md).

- [An & after a case's name was dropped](ampersand-after-name-dropped.md)
- [`Libel & New York Times Co. v. Sullivan` lost its `&`](ampersand-before-a-company-is-lost.md)
- [A footnote with a bare number had its opinion's last page](bare-footnote-gets-the-last-page.md)
- [A caption or a pasted sentence excluded its own filing](caption-excludes-itself.md)
- [A caption in capitals lost its hits under a hold of 0.2.0](caption-in-capitals-is-one-item.md)
- [Beside an operator, a citation fell apart](citation-splits-beside-operator.md)
- [Citations as courts print them were searched as loose words](citations-not-recognised.md)
- [A cited page with the next number became the last page](cited-next-page-is-the-pin.md)
- [The Code's edition hides a citation](code-edition-hides-a-citation.md)
- [`a /p b` and `b /p a` gave different hits](connector-depends-on-order.md)
- [A namesake came before the case with just that title](equal-title-not-first.md)
- [A field made loose words of operators and names](fields-misread-operators-and-names.md)
- [Footnotes in mid-sentence broke phrases](footnote-breaks-a-phrase.md)
- [An ordered connector reached into a group](group-loses-its-order.md)
- [Two queries and a caption are misread](lesser-misreadings-of-queries-and-captions.md)
- [A lone star gave a page, and so did Lexis's notes](lone-star-gives-a-page.md)
- [`Title XIX § 1902` was two provisions](medicaid-section-is-split.md)
- [A connector with a stray space was searched as words](mistyped-connector.md)
- [A case name fell apart at an `&`, a section or a comma](names-fall-apart-at-signs.md)
- [What was meant as a field, or as an operator in one, was read as words](near-fields-read-as-words.md)
- [Some operators were neither applied nor refused](operators-pass-for-prose.md)
- [A passage had a page before its opinion's first](page-before-the-first-page.md)
- [Passages shared a sign, or left out a required word](passages-overlap-or-lack-a-word.md)
- [A prefix took part of an item, or was dropped](prefix-takes-part-of-an-item.md)
- [Some regular plurals were missed](regular-plurals-missed.md)
- [The fourth rules for words lost filings and added false ones](section-rules-lose-filings.md)
- [A bare section found years, and ranges hid their sections](sections-and-citations-missed.md)
- [`traffic citation: probable cause` was refused](traffic-citation-is-refused.md)
- [Brackets, spaced initials and the ʻokina hid words](words-in-pieces.md)
- [A passage got a cited work's page, or the last page for a footnote](wrong-pin-cites.md)
- [A counted name found nothing if a party began with `Corporation`](counted-name-finds-nothing.md)
- [A counted case name matched thousands of unrelated filings](counted-name-spills-words.md)
- [A statute was missed where a supplement stood before its title](supplement-before-title-missed.md)
- [Words of a counted caption matched by themselves](caption-words-match-alone.md)
- [`cites` and a count took a page mark for a volume](page-mark-passes-for-volume.md)

## A search stopped early, or mixed two views

An answer left out what belonged in it, or its parts came from different states.

- [One result for each docket hid other courts' cases](collapse-joins-other-cases.md)
- [Three leads in the dense stage that showed no fault](dense-leads.md)
- [A dense search missed nearly all its neighbours when the nearest cells had nothing eligible](dense-stops-at-empty-cells.md)
- [A hold lacked the client's own write](hold-misses-own-write.md)
- [`left_out` missed what `same_revision` drops, while an index was nearly empty](left-out-short-when-scarce.md)
- [A filter on a list or a sparse field lost most dense matches](list-filter-loses-dense-rows.md)
- [Vectors that were longer than the rest were missed](longer-vectors-missed.md)
- [A held dense search lost an unsealed hit after a mass seal](missed-neighbours-displace-a-held-hit.md)
- [A filing that was listed again hid its docket's new one](old-filing-folds-new-one.md)
- [A replay misses neighbours once most of its hits are sealed](recall-after-later-seals.md)
- [Recall was low until a new codebook's first audit](recall-before-an-audit.md)
- [Importing a file again made all its filings new](repeated-import-is-new.md)
- [A saved search for a name missed a title that came to resemble it](saved-search-misses-a-title.md)
- [A saved search missed filings that began to match through another one](saved-search-misses-parallel-citation.md)
- [A seal between pages dropped a whole group in silence](seal-drops-a-collapsed-group.md)
- [A seal between sorted pages dropped unsealed hits under the legal ranking](seal-reshapes-sorted-legal-pages.md)
- [One answer's total and hits came from two views](total-and-hits-use-two-views.md)
- [With models, `understood` gave other hits](understood-ranks-otherwise-with-models.md)
- [What is new dropped filings that cite the case](what-is-new-drops-citing-filings.md)
- [What is new since a name or a question was every new filing](what-is-new-lists-everything.md)

## A client assumed too much

The console, a command or the Python client trusted a state or a default of its own.

- [A citation left out the options of its search](console-citation-omits-options.md)
- [The Cluster tab called refused puts taken](console-cluster-tab-misleads.md)
- [A count disagreed with the filings that it led to](console-counts-disagree.md)
- [Three dead ends in the console](console-dead-ends.md)
- [The console ignored the roles of fields, and its links lacked context](console-ignores-roles-and-context.md)
- [The console kept a sealed revision open](console-keeps-a-sealed-revision-open.md)
- [The console showed an old list and the wrong passage, and lost the reader's place](console-loses-its-place.md)
- [The console marked excluded words, and missed a connector's](console-marks-mislead.md)
- [The console searched by a filter that nobody meant](console-misreads-filters.md)
- [The console showed a correction as the cited text](console-passes-correction-as-cited.md)
- [The console made a dead link, named an ended hold and ignored entries](console-says-what-is-not-so.md)
- [The console went on showing and citing a sealed filing](console-shows-sealed.md)
- [An async write returned normally after `discard` took its ops](discard-takes-an-unstarted-calls-ops.md)
- [Ctrl-C or a bad watermark dropped a Python writer's ops](interrupted-write-drops-ops.md)
- [The console's Leave out hid the warning for a misspelt value](leave-out-hides-a-warning.md)
- [An error showed the API key](python-error-shows-key.md)
- [Forked workers read one another's answers](python-fork-crosses-answers.md)
- [The Python client sent its key to the office's proxy](python-key-goes-to-a-proxy.md)
- [A proxy's page stopped the Python client](python-proxy-page.md)
- [A writer saved one filing with another's vector](python-writer-keeps-buffers.md)
- [A writer slowed for good, or never gave up](python-writer-shrinks-or-spins.md)
- [`tidemark receipt` stated a wider search than was run](receipt-drops-a-condition.md)
- [A read was older than the `changes` or the receipt before it](changes-leave-the-session-behind.md)
- [Ctrl-C could leave a Python client hanging for ever](ctrl-c-locks-a-python-client.md)
- [`mcp` never answered some calls, and rounded long numbers](mcp-drops-calls-and-rounds-numbers.md)
- [A cross between brackets was dropped](a-cross-between-brackets-dropped.md)
- [A damaged model in the cache kept a gateway down](damaged-model-cache.md)
- [A form's formatted values were misjudged](formatted-form-values-misjudged.md)
- [A correction took a walled analyst's vectors from under her hold](hold-loses-named-vectors.md)
- [Replaced voters confirmed deletes as their cut was mended](mended-cut-beside-old-shard-disk.md)
- [A large patch was never saved beside a busy writer](large-patch-is-never-saved.md)
- [A late writer undid corrections if the log had restarted](late-stamp-lands-in-a-step.md)
- [One trailing replica got searches with a tight limit refused](trailing-replica-refuses-tight-limits.md)
- [Three lists returned no session, and one left out edits](lists-return-no-session.md)
- [A rule that ended before 0.6.0 missed the plain spelling of its own value](old-seal-misses-an-en-dash.md)
- [A patch had its filings encoded again](patch-is-encoded-again.md)
- [The bound on unread answers cut off clients that were reading](bound-cuts-off-readers.md)
- [A correction during a restore showed the walled draft's vectors](correction-overtakes-a-restore.md)
- [A count dropped a citation whose volume looked like a footnote's call](count-drops-volume-taken-for-call.md)
- [A gateway that was cut off made the others refuse](cut-off-gateway-spreads-refusals.md)
- [A newer import's text kept an older import's vectors](newer-import-keeps-older-vectors.md)

## A check took what it had not read for a match

- [A changed word in a running head passed](check-drops-changed-running-head.md)
- [A check faulted a case whose opinions are separate filings](check-faults-separate-opinions.md)
- [An invented later history was found as another case](check-finds-any-later-history.md)
- [A quotation that hid a negation was found](check-finds-hidden-negation.md)
- [A quotation with `[may]` for `must` was found](check-finds-may-for-must.md)
- [Another case's citation passed as a parallel one](check-finds-other-cases-parallel.md)
- [A case was found under another party's name](check-finds-other-party.md)
- [A quotation in square brackets went to the next case](check-gives-bracketed-quotation-to-next-case.md)
- [A footnote's `Id.` went to the brief's last case](check-gives-notes-id-to-last-case.md)
- [`Id.` after a cite of the record was taken for a case](check-gives-records-id-to-case.md)
- [`$50` was found in a case that says `$.50`](check-ignores-decimal-point.md)
- [A changed fraction, currency or comparison was found](check-ignores-signs.md)
- [A wrapped quotation's last word joined the next name](check-joins-quotation-to-name.md)
- [Parallel citations of two decisions both passed](check-joins-two-decisions.md)
- [An ellipsis joined two judges' opinions](check-joins-two-opinions.md)
- [A table of authorities yielded cases that were not found](check-makes-cases-of-table.md)
- [An invented case with a docket number was left out](check-omits-unreported-case.md)
- [A false block quotation passed a check](check-passes-false-block.md)
- [The command printed a partial dissent as it printed the Court](check-prints-partial-dissent-as-court.md)
- [A PDF draft's footnote was read as part of the text](check-reads-footnote-into-text.md)
- [A Markdown link's address was read as words](check-reads-link-address.md)
- [A citation vanished before a note's call, or as a link](check-skips-citation-before-bracket.md)
- [A division's number hid an invented citation](check-skips-citation-with-division.md)
- [A name apart from its citation was never tested](check-skips-distant-name.md)
- [A quotation in doubled single marks was not seen](check-skips-doubled-marks.md)
- [A page after the year, or after a bare name, was not read](check-skips-late-page.md)
- [A real citation passed under `Matter of Doe` or `Doe v Roe`](check-skips-other-name-forms.md)
- [A wrong year or page passed in several common forms](check-skips-year-or-page.md)
- [A short name in marks was tested as a quotation](check-tests-short-name-as-quotation.md)
- [A footer of four lines broke each page's last sentence](long-footer-breaks-page.md)
- [Brackets could put one noun in the place of another](check-lets-brackets-swap-nouns.md)
- [Some block quotations in a PDF file were not seen](check-misses-blocks-in-pdf.md)
- [A false quotation of a case passed as another source](check-takes-case-quotation-for-other-source.md)
- [A middle initial bore out an invented name](check-takes-initial-for-a-word.md)
- [A check dropped a number in bold from a quotation](check-drops-emphasised-number.md)
- [A check gave a case's `Id.` to the record](check-gives-id-to-the-record.md)
- [A check did not see several forms](check-misses-bare-forms.md)
- [A check took a caption's full stop for an abbreviation's dot](check-takes-full-stop-for-abbreviation.md)
- [A check took a lesser word of a party for its name](check-takes-lesser-word-for-a-name.md)
- [A check tested neither the court nor whose words were cited](check-tests-no-court-or-dissent.md)
- [The command of 0.6.0 passed a name in doubt](old-command-passes-doubtful-name.md)
- [Brackets could add a word from anywhere in the case](check-passes-words-from-afar.md)
- [A dissent passed for the court's words, or for another judge's](check-takes-any-word-for-a-dissent.md)

## A hidden filing showed by a side door

- [A colleague's check told a walled reader which citations were walled](check-receipt-tells-walled-citations.md)
- [An encoder's key could list withheld filings](encoder-key-reads-withheld-fields.md)
- [A receipt of `like` or `cites` described a sealed filing](like-receipt-describes-sealed-filing.md)
- [Scores gave the words of a withheld or walled filing](scores-give-hidden-words.md)
- [An RSA key with a leading zero verified nothing](signing-key-with-leading-zero.md)
- [A sorted cursor held a hit's value in clear](sorted-cursor-shows-value.md)
- [A token with no filter saw everything](token-without-filter-sees-everything.md)
- [A wall around `M-7` showed `m-7`](wall-shows-other-spellings.md)
- [A walled draft's vectors gave its text](walled-drafts-vectors.md)
- [A `like` receipt of 0.6.0 lost its hits to a seal from before it](old-like-receipt-loses-its-hits.md)
- [A colleague's check told of a walled filing's name](check-receipt-tells-a-walled-name.md)
- [After a restore, a receipt withheld a released text that had been sent again](receipt-withholds-a-resent-text.md)
- [A sorted list skipped a group when a filing crossed the wall](wall-skips-a-collapsed-group.md)
- [A short form in a colleague's check told of a walled case](short-form-tells-a-walled-case.md)

## The console kept or showed the wrong thing

- [Back lost the place in a filing or a draft](console-back-lost-the-place.md)
- [Back replaced a corrected draft](console-back-replaced-corrected-draft.md)
- [Without the Navigation API, Back still showed the last person's draft](console-back-showed-a-draft-in-older-browsers.md)
- [A citation took its neighbour's name](console-citation-took-its-neighbours-name.md)
- [Cite changed the author's own brackets, stars and inches](console-cite-changed-the-authors-signs.md)
- [Cite copied a dissent as the Court's words](console-cite-gave-dissent-as-court.md)
- [Old dashes showed as boxes, and Cite copied footnotes' calls](console-dashes-were-boxes.md)
- [After a check, every filing opened blank](console-dialog-blank-after-a-check.md)
- [On a phone the header covered the findings' buttons](console-header-covered-buttons.md)
- [The next person could go Back to the last one's draft](console-history-outlived-sign-out.md)
- [A new key kept the last person's page](console-new-key-kept-the-page.md)
- [Nobody could sign out of the console once her key had expired](console-no-sign-out-after-expiry.md)
- [A reload lost a draft whose link to findings had been followed](console-reload-lost-a-linked-draft.md)
- [A seal cleared a draft's faults](console-seal-cleared-a-drafts-faults.md)
- [The sign-in form came late, and its refusal stayed](console-sign-in-said-untrue-things.md)
- [An untested page was green](console-untested-page-was-green.md)

## A test or a document was wrong

- [Beside an erasure, `tidemark check` took a lost batch for saved](check-takes-lost-batch-for-saved.md)
- [The benchmark's checker took drifting clocks for late deletes](checker-and-drifting-clocks.md)
- [A browser test took a timer for a frame, and CI refused a delivery](first-frame-was-a-timer.md)
- [The Python tests filled the disk](python-tests-fill-the-disk.md)
- [The README's first command did not run](readme-command-names-no-program.md)
- [An upgrade step ended holds, and three steps were missing](upgrade-step-ends-holds.md)
- [An upgrade step lifted the only rule](upgrade-step-lifts-only-rule.md)
- [The benchmark faulted right answers](the-benchmark-faulted-right-answers.md)
