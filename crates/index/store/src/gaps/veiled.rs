//! The gaps of documents that have veils.
//!
//! A delete only ever takes versions away, and the rules for other documents rest on that. Under a veil, a keyword put can
//! also hide vectors or bring them back. So after each event, these rules go through every time since which a view that
//! includes the event may find the document missing. Each gets an open gap if it is real now, and otherwise closed ones.
//! Views without the event keep the leads that they had.

use itertools::Itertools;
use smallvec::{SmallVec, smallvec};
use tidemark_core::{Commit, Commits, Index, PerIndex, Revision, View};

use super::{Gaps, OpenGaps, log::Event, others};
use crate::table::{Document, Ordinal, Version};

/// What has just happened to a document that has veils.
#[derive(Clone, Copy)]
pub enum Change {
    Put(Index, Commit),
    /// A delete, or a veil in the keyword index.
    Seal(Index, Commit),
}

impl Change {
    /// A keyword row has been found to be covered. That changes only the views that include both the row and the veil.
    pub fn verdict(born: Commit, veiled: Commit) -> Self {
        if veiled > born { Self::Seal(Index::Keyword, veiled) } else { Self::Put(Index::Keyword, born) }
    }
}

impl OpenGaps {
    pub(super) fn of_veiled(document: &Document) -> Self {
        let all = Commits::from_fn(|_| Commit::NEVER);
        let now = View { at: all, seals: all };
        let unsealed = document.unsealed(&now);
        let since = document.awaiting_others(&now).map(|own| own.map(|(version, cut)| version.since(cut)));
        Self(unsealed.map(|own| if own.is_none() { since } else { PerIndex::default() }))
    }
}

impl Gaps {
    pub fn after_veiled_change(
        &self,
        ordinal: Ordinal,
        document: &Document,
        before: &OpenGaps,
        change: Change,
    ) {
        let (event, index, commit) = match change {
            Change::Put(index, commit) => (Event::put(index, commit), index, commit),
            Change::Seal(index, commit) => (Event::delete(index, commit), index, commit),
        };
        self.update_open(ordinal, document, before, event);
        let open = OpenGaps::of(document);
        // A view that includes a keyword commit includes its veils too.
        let veils_from = if index == Index::Keyword { commit } else { Commit::ZERO };
        for holder in Index::ALL {
            let born_from = match change {
                Change::Put(..) if holder == index => commit,
                _ => Commit::ZERO,
            };
            let cuts = cuts(document, holder, veils_from);
            for lacking in others(holder) {
                let gaps = cuts.iter().flat_map(|&cut| {
                    let versions = document.versions_above(holder, cut).filter(|it| it.born() >= born_from);
                    versions.map(move |version| {
                        (version.since(cut), closing_events(document, lacking, holder, version))
                    })
                });
                for (since, events) in gaps.dedup() {
                    for log in self.logs_of(document, lacking, holder) {
                        if open.0[lacking][holder] == Some(since) {
                            log.open(since, ordinal);
                        } else {
                            events.iter().for_each(|&event| log.add_closed(since, ordinal, event));
                        }
                    }
                }
            }
        }
    }
}

/// The revisions up to which a view may pass over `holder`'s arrivals, if it includes the veils up to `veils_from`.
fn cuts(document: &Document, holder: Index, veils_from: Commit) -> Vec<Revision> {
    let least = document.veiled_through(veils_from).of(holder);
    let later_veils = &document.veils(Commit::NEVER)[document.veils(veils_from).len()..];
    let veiled = later_veils.iter().map(|noted| noted.through.of(holder));
    let deleted = document.tombstones().iter().map(|tombstone| tombstone.revision.get());
    veiled.chain(deleted).filter(|&cut| cut > least).chain([least]).sorted_unstable().dedup().collect()
}

/// A view that includes all of these events has no gap from `holder`'s `version`, unless that gap is open.
fn closing_events(
    document: &Document,
    lacking: Index,
    holder: Index,
    version: &Version,
) -> SmallVec<[Event; 6]> {
    let is_text = holder == Index::Keyword;
    // Beside an unsealed text, only a delete can seal a vector.
    let veiled = if is_text { Revision(0) } else { document.veiled_through(Commit::NEVER).vectors };
    // And whatever seals a revision as high as the holder's leaves the holder nothing to wait with.
    let enough = document.all_sealed().max(veiled).min(Revision(version.revision().0 - 1));
    if let Some(arrived) = document.versions_above(lacking, enough).next() {
        return smallvec![Event::put(lacking, arrived.born())];
    }
    let veils = document.veils(Commit::NEVER);
    let first_to_reach = veils.get(veils.partition_point(|noted| noted.through.vectors < version.revision()));
    let veiled_at =
        if is_text { document.veiled_at(version) } else { first_to_reach.map(|noted| noted.commit) };
    if let Some(commit) = veiled_at {
        return smallvec![Event::delete(Index::Keyword, commit)];
    }
    // A view that includes the last event of every kind sees the document as it is now.
    let mut events = SmallVec::new();
    for index in Index::ALL {
        let deleted = document.tombstone_at(index, Commit::NEVER).map(|tombstone| tombstone.commit.get());
        let veiled = veils.last().filter(|_| index == Index::Keyword).map(|noted| noted.commit);
        events.extend(deleted.max(veiled).map(|commit| Event::delete(index, commit)));
        events.extend(document.latest(index).map(|latest| Event::put(index, latest.born())));
    }
    events
}
