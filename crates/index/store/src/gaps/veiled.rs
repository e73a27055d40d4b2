//! The gaps of documents that have veils.
//!
//! A delete only ever takes versions away, and the rules for other documents rest on that. Under a veil, a keyword put can
//! also hide vectors or bring them back. So after each event, these rules go through every time since which a view that
//! includes the event may newly find the document missing. Each gets an open gap if it is real now, and otherwise closed ones.
//! Views without the event keep the leads that they had.
//!
//! Doubts play no part here. They mostly leave surplus leads, and the few documents that one makes missing are visited apart.

use itertools::Itertools;
use smallvec::{SmallVec, smallvec};
use tidemark_core::{Commit, Commits, Index, PerIndex, Revision, Timestamp, View};

use super::{Gaps, OpenGaps, log::Event, others};
use crate::table::{Document, Ordinal, Version};

/// What has just happened to a document that has veils.
#[derive(Clone, Copy)]
pub enum Change {
    Put(Index, Commit),
    /// A delete, a removal, or a veil or a mark in the keyword index.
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
        let unsealed = document.kept(&now);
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
        let (Change::Put(index, commit) | Change::Seal(index, commit)) = change;
        // A gap that ends now may still be real in a view that has this event and lacks an earlier one of another index.
        self.update_open(ordinal, document, before, &last_events(document));
        let open = OpenGaps::of(document);
        for holder in Index::ALL {
            let cuts = cuts(document, holder, index, commit);
            let times = match change {
                Change::Put(Index::Keyword, _) if holder == index => times(document, holder, &cuts, commit),
                Change::Put(..) if holder == index => times_of_new_vector(document, holder, &cuts, commit),
                // A vector makes no other index's version wait.
                Change::Put(Index::Dense | Index::Token, _) => continue,
                _ => times(document, holder, &cuts, Commit::ZERO),
            };
            for (lacking, &(since, version)) in others(holder).cartesian_product(&times) {
                for log in self.logs_of(document, lacking, holder) {
                    if open.0[lacking][holder] == Some(since) {
                        log.open(since, ordinal);
                    } else {
                        let events = closing_events(document, lacking, holder, version);
                        events.into_iter().for_each(|event| log.add_closed(since, ordinal, event));
                    }
                }
            }
        }
    }
}

/// The times since which `holder`'s versions from `born_from` on may be waiting. Each comes with the last that has it.
fn times<'a>(
    document: &'a Document,
    holder: Index,
    cuts: &[Revision],
    born_from: Commit,
) -> Vec<(Timestamp, &'a Version)> {
    let all = cuts.iter().flat_map(|&cut| {
        let versions = document.versions_above(holder, cut).filter(|version| version.born() >= born_from);
        let times = versions.map(move |version| (version.since(cut), version));
        times.coalesce(|earlier, later| if earlier.0 == later.0 { Ok(later) } else { Err((earlier, later)) })
    });
    all.collect()
}

/// The same for one vector, less the times that it shares with the vector before. That one's gaps serve both.
fn times_of_new_vector<'a>(
    document: &'a Document,
    holder: Index,
    cuts: &[Revision],
    born: Commit,
) -> Vec<(Timestamp, &'a Version)> {
    let new = document.latest(holder).expect("it has just been put");
    let old = document.held(holder, Commit(born.0 - 1));
    let is_shared = |cut| old.is_some_and(|old| old.revision() > cut && old.since(cut) == new.since(cut));
    // A document may have thousands of veils, but a version has few arrivals.
    let steps =
        Vec::from_iter(old.into_iter().chain([new]).flat_map(Version::arrived_revisions).sorted_unstable());
    let step = |cut: &Revision| steps.partition_point(|step| step <= cut);
    let cuts = cuts
        .iter()
        .dedup_by(|a, b| step(a) == step(b))
        .filter(|&&cut| cut < new.revision() && !is_shared(cut));
    cuts.map(|&cut| new.since(cut)).dedup().map(|since| (since, new)).collect()
}

/// The revisions up to which a view may pass over `holder`'s arrivals, if its seals reach `commit` of `index`.
fn cuts(document: &Document, holder: Index, index: Index, commit: Commit) -> Vec<Revision> {
    let veils_from = if index == Index::Keyword { commit } else { Commit::ZERO };
    let least = document.veiled_through(veils_from).of(holder).max(document.deleted(index, commit));
    let later_veils = &document.veils(Commit::NEVER)[document.veils(veils_from).len()..];
    let veiled = later_veils.iter().map(|noted| noted.through.of(holder));
    let deleted = document.tombstones().iter().map(|tombstone| tombstone.revision.get());
    veiled.chain(deleted).filter(|&cut| cut > least).chain([least]).sorted_unstable().dedup().collect()
}

/// A view that includes all of these events has no gap from `holder`'s `version` or an earlier one, unless that gap is open.
fn closing_events(
    document: &Document,
    lacking: Index,
    holder: Index,
    version: &Version,
) -> SmallVec<[Event; 6]> {
    let is_text = holder == Index::Keyword;
    // Beside an unsealed text, only a delete or a mark can seal a vector.
    let veiled = if is_text { Revision(0) } else { document.veiled_through(Commit::NEVER).vectors };
    // And whatever seals a revision as high as the holder's leaves the holder nothing to wait with.
    let enough = document.all_sealed().max(veiled).min(Revision(version.revision().0 - 1));
    let removed = document.removals(lacking).last().map_or(Commit::ZERO, |it| it.commit);
    let unsealed_from = removed.max(document.sealed_before(lacking, Commit::NEVER));
    if let Some(arrived) = document.versions_above(lacking, enough).find(|it| it.born() >= unsealed_from) {
        return smallvec![Event::put(lacking, arrived.born())];
    }
    let veils = document.veils(Commit::NEVER);
    match veils.get(veils.partition_point(|noted| noted.through.vectors < version.revision())) {
        Some(reaching) if !is_text => smallvec![Event::delete(Index::Keyword, reaching.commit)],
        _ => last_events(document),
    }
}

/// A view that includes the last event of every kind sees the document as it is now.
fn last_events(document: &Document) -> SmallVec<[Event; 6]> {
    let veils = document.veils(Commit::NEVER);
    let mut events = SmallVec::new();
    for index in Index::ALL {
        let deleted = document.tombstone_at(index, Commit::NEVER).map(|tombstone| tombstone.commit.get());
        let veiled = veils
            .last()
            .map(|noted| noted.commit)
            .max(document.vectors_sealed_at())
            .filter(|_| index == Index::Keyword);
        events.extend(deleted.max(veiled).map(|commit| Event::delete(index, commit)));
        // A view includes a removal as it does a put: by the commit that it pins.
        let removed = document.removals(index).last().map(|it| it.commit);
        let applied = document.latest(index).map(Version::born).max(removed);
        events.extend(applied.map(|commit| Event::put(index, commit)));
    }
    events
}
