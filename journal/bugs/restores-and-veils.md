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
