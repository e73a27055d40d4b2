# Seals without guesses

This is the design of 0.5.0, as it was built. It replaces the section "What no design can do" of [seals as facts](seals-as-facts.md),
whose proofs show only that a cluster can't *accept* a put and be right.

## The problem

Up to 0.4.0 a cluster had to show, veil or delete each put at once and for good. Where it could not know which was right, it guessed.

| Guess | From | Wrong guesses had |
| --- | --- | --- |
| A writer is replaying history | Watermarks, and three times in the sequencer | Deleted public filings, shown sealed ones, and closed the cluster |
| A put past a veil is a correction | Its stamp, or the exporter's word that there was one | Shown drafts, and hidden corrections |
| Which of two puts came later | When their bytes reached a socket | Undone redactions |

Three things replace them: a state that can be undone, a switch that only an admin turns off, and digests of content.

## A doubt

A [doubt](../crates/base/core/src/doubt.rs) hides its filing's revisions up to `through` from searches, reads, holds and receipts. Puts under it are stored as usual, so nothing has
to be delivered again, and the writer finds them in `withheld`. An admin settles it as public, or as sealed, which saves the delete or veil that the doubt carries.

Doubts and settlements travel in keyword records and only accumulate, as veils do. A doubt binds from the view's `seals`, and its settlement from the view's `at`. So at fixed commits
later seals still only take filings away, which cursors and the cache of gone rows rely on.

## Refilling

A restore, a forced recovery, an import of a new order and `tidemark seals refill` begin a refill. `tidemark seals caught-up` ends it. `accept-backup` and `accept-loss` each end [their own cause](bugs/accept-loss-ends-another-refill.md) of it.
It closes nothing. The state is part of the version that a batch is screened by, and during a refill so are the ended orders.
So every put is screened under the state in which it lands.

The verdict on a put that would win:

| The put matches | Usually | During a refill, or if its writer is behind the rule |
| --- | --- | --- |
| A rule, with a new revision | Deleted for ever. Without a watermark, veiled under a [quiet doubt](bugs/unannounced-history-is-deleted.md) | Veiled, and a doubt over all revisions |
| A rule, under a known revision | Veiled. Before the sweep it is deleted if the row that it replaces matches too | The same, with a doubt for that delete during a refill |
| Another cluster's rule | A doubt in place of the delete or veil | The same |
| A rule, by a value in doubt | A doubt in place of the delete or veil | The same |
| An ended seal | Shown | During a refill only: a doubt through its revision |
| Nothing, but a `--through` seal had found its filing in a rule's docket | A doubt over all revisions | The same |

A put that repeats the row which is shown raises no doubt. A watermark can only turn a delete into a doubt.

## The other parts

| Part | How it works | Details |
| --- | --- | --- |
| Passing a veil | A veil lists the digests of its revision's earlier puts. A put with one of them is doubted, as is any if the list is unknown | [A resent draft](bugs/resent-draft-lifts-veil.md) |
| Vectors | A mark in the keyword log seals a draft's replaced vectors. A request that names a past view first saves the marks that are due | [A hold's vectors](bugs/hold-gives-veiled-vectors.md) |
| Imports | An export has the digests of the rows that it shows despite a veil or an ended seal. The importer sweeps for ended seals, and doubts any other such row | `import.rs` |
| Order | A put without `stamp` never replaces other content of its revision, and a put that loses is reported. Arrivals are no longer dated | [`precedence.rs`](../crates/cluster/gateway/src/ingest/precedence.rs) |

## What changed from the first design

| It had | Why that went |
| --- | --- |
| A rule is the same whoever made it | A restored rule would delete a public filing that came between its lift in the old cluster and the import of that lift |
| Only a batch's own watermark counts | Clients send a watermark with only some batches, so a batch without one takes the slowest writer's |
| A match during a refill is only doubted | The cluster's own rule surely covers that revision, so it is veiled too and never stored |
| A settlement's digest clears the same cause for ever | A text that was public under one ended seal may be covered by a later one |
| One look-up before every batch, in all three indexes | Writes would stop with a partition. Order needs none for most batches, and seals need one only in a cluster that has had a seal by filter |
| A wait for writers ends at the upgrade | What 0.4.0 stored meanwhile has no doubts, so such a cluster stays closed until an admin opens it |

Doubting only the revision that matched would spare admins the filings that left a docket before its rule. But it shows one that left afterwards, and nothing in the puts tells the two apart.

## Checks

The seals crate's stories have steps to settle and to catch up. Its 6,000 random histories are delivered again to a second cluster, which must show no sealed put on the way, and every public one
after settling. The simulated stories ask the same at their end, of the real nodes and under faults. Whoever wrote the verdicts also changed both, so neither is independent.

## Costs

- Once a cluster has had a seal by filter, each keyword batch makes one round trip to the shards, and waits while one of its partitions has no replica. That has not been timed.
- A move leaves a doubt for each filing whose stay in a sealed docket is delivered again. So does a new filing that arrives in such a docket during a refill.
- A cluster that was ever restored, recovered or imported into is refilling after the upgrade, until an admin runs `caught-up`.

## What stays

On a cluster that is not refilling, an ended seal shows history that it would have covered. An admin who plans a backfill runs `tidemark seals refill` first.
