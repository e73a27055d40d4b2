# A restore changed what a veil hides

## A correction was lost

`restore --seals-from` asked the old cluster whether each veiled filing had a correction. If not, it widened the veil to the whole revision.
A correction that came later under that revision was then superseded. A test on real processes showed it.

The widening had a purpose. Say that a public draft enters a sealed docket under the same revision. After a restore, writers send the draft again, with a stamp above the veil's.
It then passes for a correction until the put in the docket follows. But widening did not always prevent that. It was skipped for a corrected filing, and whenever the old cluster's writers
were behind its last import. The first version of our test met that second case by accident, and the restored cluster showed the sealed draft.

| Option | Outcome |
| --- | --- |
| State the limit for restores too | It is no limit. Watermarks tell a replay from a later correction |
| Keep the veil as it is, and nothing more | The replayed draft is shown for a while |
| Widen, and narrow again once the writers have caught up | Rejected on paper. Veils are never withdrawn, and holds and gaps rest on that |
| Close when a writer that is behind puts a veiled filing | Rejected on paper. It takes a look-up for every replayed put, and misses writers without watermarks |
| **Keep the veil, and stay closed until the writers have caught up** | Chosen. A restore without the old cluster, or with any ended seal, is closed already |

The cost is that more restores end closed: those whose seals by filter are all standing rules, with a veil over some filing's latest revision. A veil that a delete or a higher revision has passed closes nothing.

The manual says to export the old cluster's later seals to the new one. That import widened the restored veils again, and hid a correction that was already shown. It now looks up an ancestor's veils, and
leaves those that the cluster has. A veil that is new to the importer is still widened: [two histories](veils-hide-too-much-or-too-little.md#what-cant-be-fixed) look alike there.

## The cluster stayed closed after the edits had come

That wait broke a move which had worked. A filing left its docket in revision 2, after the backup, and the docket was sealed. The restore closed for the veil over revision 1.
The writers delivered revision 2, but they sent no watermarks, so the cluster waited for an admin.

Once the index holds a higher revision, every draft of the veiled one loses. Had the writers been quicker than the restore, it would not have closed at all. So gateways now repeat the restore's test, and open the cluster when it passes.

| Option, weighed on paper | Verdict |
| --- | --- |
| Widen the veil if the old cluster has a higher revision | It would hide a correction under the veiled revision, which a receipt may cite |
| Have the sequencer list the awaited filings | It needs a new format, and the sequencer does not see puts |
| Open after a put of the veiled revision too | Unsafe, as below |
| **Let each gateway watch one exposed filing, and seek the next when that is passed** | Chosen. Waiting costs one look-up a second. The search reads a partition's table once for each 100,000 filings, and we did not time it |

A correction that keeps its revision can't open the cluster. Take one backup, with a veil over revision 1, and then one public put of revision 1 with no watermark. In one history that is the correction, and searches should show it.
In the other it is the draft, whose put in the docket is still to come, and they must not. The cluster has had the same bytes in both, so only a watermark or an admin can end that wait.

The first draft opened any waiting cluster that had no ended order and no exposed filing. But an import closes a cluster just before it adds its ends, so a gateway could have undone that. A wait now counts only if a restore or an import has ended since it began.
Another import could end in that gap, so an import also renews its closure once its ends are in.

## A put that had lost won

A store remembers each row that an erasure removed under a veil, so that older puts stay out. Backups did not have these removals. In a test, a corrected revision 2 was shown with the vectors of revision 1.
The same happened with no erasure: a restore leaves out a row that a later seal covers, and a replayed revision 1 was then shown in place of the backup's revision 2.

| Option | Outcome |
| --- | --- |
| Restore a delete of the lower revisions | Rejected on paper. Receipts would withhold the revisions that a sparing veil leaves |
| Put a blank row, and remove it | Rejected on paper. An interrupted restore leaves the blank |
| **Restore the removals, as a directive that needs no row** | Chosen. The store's files had room for them already |

A restored removal also ends an older row that a writer put during the restore. It never ends a row of its own version, as an erasure's does: with stamp 0, that could be a writer's new put.
Followers copy no removals, since a later one concerns a row that the backup has, or one that is newer than the backup.

## Vectors with `only_if_newer` lost to a late copy

A removal lets in vectors of its own revision with stamp 0, and keeps out stamped ones up to its own stamp. So beside a removal, a lower version can beat a higher. Three places had missed that.

| Case | What happened | Now |
| --- | --- | --- |
| A writer puts such vectors during a restore, before their removal arrives | A noted removal ends any earlier row, so the store dropped it. A late copy then replaced the vectors | The removal is noted under the commit of their birth, as if it had come first |
| They share a commit with a late copy. This needs no restore | Only the commit's highest put was tried. It lost to the removal, and the acknowledged vectors were not stored | A put with stamp 0 is tried after the highest. So is such a row's move to a new codebook |
| A batch has two puts of one revision, and a copy of it comes after the erasure | The first had stamp 0, so the fix above would have stored it | The gateway drops it from the batch |

`stamps.rs` in the store's tests showed the first two. For the first, these were rejected on paper:

| Option | Why not |
| --- | --- |
| Let the removal end the vectors | It loses an acknowledged write |
| Mark the removal as ending nothing | It needs a new format of segments |
| Let no removal end a row that it would let in | A hold can keep such a row after a stamped put has replaced it. If that put is then removed and merged away, only the removal ends the held row at a restart |

The earlier commit shows only in an inventory at a commit between the put and the removal. Those are commits of a restore, which can't be read or held.

Beyond its 60 seeds, the store's random test of restored removals fails about one seed in 25, on a filing's `since`. Seed 108 does so without this fix too. In the three that we read, the time was too early, which overstates staleness.
That test draws removals with no veil, and views that have a removal and lack its veil. The store joins arrivals that only such a view could tell apart. With a veil before each removal, 1 seed of 201 failed, at such a view.

### A cluster can give such a time too

A second reading confirmed the cause. `Document::settled` joins the arrivals that all three indexes have, on the ground that only a delete can make an index lack them again. A removal can too.
Joining keeps the earlier time, so it never understates staleness.

| Run of the random test | Seeds | Failed |
| --- | --- | --- |
| As it is | 60 to 235 | 108, 165, 203 and 206 |
| With that joining taken out | 60 to 236 | None |
| With removals only under veils, and only views that have those veils | 0 to 227 | None |

But a history written for the purpose needs no restore, and we know of nothing that keeps a cluster from it. It ran on one store, and not on real processes.

1. Revisions 1 and 2 are put with `only_if_newer`, at 0 s and 10 s.
2. Revision 2 is veiled, and an erasure finds its vectors sealed.
3. At 30 s a corrected revision 3 overtakes the erasure, which then removes the vectors.

The filing is rightly missing. With stamped texts that is since 30 s. With stamp 0 it was since 10 s, or since 0 s in a store that had saved and passed both revisions before the correction.

So a text with stamp 0 is now judged by its fields before the put that replaces it is decided. Its row may not be published by then, so the store keeps such puts at hand until they are. `stamps.rs` has the test, which failed before.

| Option, weighed on paper | Why it was not taken |
| --- | --- |
| Never join the highest settled revision | Every filing with three revisions would keep one more arrival, and the time would still be 10 s |
| Let a veil with stamp 0 end the run of a text with stamp 0 | Only the fields tell whether it seals that text. If it does not, staleness would be understated |

## An import's correction was lost

`tidemark import` sends a text file with `only_if_newer` if the index lacks its revision. That gives it stamp 0, which loses to a removal, so the fix above would have dropped such corrections.
A test showed that they were being lost already, with no restore. A put that matches a rule leaves a veil and no row, the veil hid the import's put, and the command reported success.
A read now says `veiled` for such a filing, and the import then sends a stamp.
