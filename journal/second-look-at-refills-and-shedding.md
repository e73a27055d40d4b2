# A second look at refills, starved leaders, shedding and the benchmark's ties

A tester, a model, read these changes and ran them as separate processes, on a machine with a load of 150-800.

## Refilling from all peers

Nothing was found. One shard after another was emptied under puts, corrections, patches, deletes and revivals of 5,000 or more filings. The refilled replica and one peer then each answered alone, at the same commits:
a read of every id in each index, and searches with totals, facets, exact scans and `since`. No answer differed in 300 refills, and no read showed a deleted revision.

The runs had, in several mixes, rules and releases, holds, waivers, erasures, lagging indexes, four replicas, a lender that was killed, and a borrower that was killed or paused. 18 had a forced recovery during the copy, and 17 were at level 7. Two runs began a split of a mixed store during a copy, and then refilled the children.
In most of those under heavy deletes the warm file grew, so the mixed case was met. About one in fifteen fell back to one lender, since a small store waits for a fit only as long as its first pass took.

The manifest has since gained `replaced_drafts`. It states a fact of one index's history, so it holds beside any other index's checkpoint. Four of the runs had it. No run checked an erasure's count of withheld drafts.

## A starved leader

Under writes, no acknowledged write was lost and no lead went back and forth, also beside a voter of 0.6.0. Leads moved during stalls of the whole machine, as they did before the change.
The handover itself could not be confirmed: a busy loop beside the leader moved it after 147 s once, and twice not in 90 s. The other voters were probably starved too.

## Shedding

[A gateway that was cut off made the others refuse](bugs/cut-off-gateway-spreads-refusals.md). The client's routing was only read.

## The benchmark's ties

| Planted in 60 searches | Counted as missed |
| --- | --- |
| The 100th dense hit gives way to the 101st | 59 |
| A page's first or sixth hit gives way to the eleventh | 60 each |
| Its tenth does | 40 |

The 20 that pass are within 0.008, for eight query vectors. By arithmetic that is about twice the spread that rounding gives, so it can't rightly be much less. It does mean that the margin of 5% is now all for real misses.

One rule was looser than it need be. A hit that tied with the last dense candidate could stand in for any document of its token score, even a keyword candidate with a lower key. Among near-duplicates that is every hit.
It now needs the lower key, unless the missed one is itself a candidate only by such a tie. `among_equal_token_scores_a_certain_candidate_gives_way_only_to_a_lower_key` has the rule.
A real run among 300,000 near-duplicates still had 450 of 450.

## Changed tests

Those of `peers/loans.rs` and `gateway/tests/http.rs` only follow new signatures. Sending plain words as plain changes only the searches that were misread: citations are made apart.

## Leads

- A voter under a CPU quota is throttled for its own work, which counts as theft and follows the lead. So a busy log might hand over every 13 s or so. This was not run.
- A dense segment can carry a keyword tombstone of a commit that a forced recovery then loses, beside a keyword index from a peer that never had it. That could only seal, and needs the mixed copy to become the partition's basis. It was not seen.
