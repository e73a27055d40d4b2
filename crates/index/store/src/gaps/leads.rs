//! Which gaps one document has, and what closes each.
//!
//! A view dates a lack by a *cut*: the revision up to which the holder's arrivals don't count. That is 0, or the revision of
//! a delete, doubt or removal, or the lacking index's own. So each version of a holder has a gap for each cut below it.
//!
//! The rule that everything rests on: **no view that includes a gap's closing event, and nothing that is yet to be noted, needs
//! that gap.** Most closings are final. The two that a later doubt or release can undo are marked in [`closed_by`].

use smallvec::SmallVec;
use tidemark_core::{Commit, Index, PerIndex, Revision, Timestamp};

use super::{log::Event, others};
use crate::table::{Document, Lack, Version};

#[derive(Clone, Copy, PartialEq)]
pub struct Cut {
    revision: Revision,
    cause: Cause,
}

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    /// Also stands for no cut at all, as revision 0.
    Delete,
    Doubt {
        settled_at: Commit,
    },
    /// In the lacking index.
    Removal(Commit),
    /// The lacking index shows this revision.
    Own,
}

impl Cut {
    pub fn of_delete(revision: Revision) -> Self {
        Self { revision, cause: Cause::Delete }
    }

    pub fn of_own(version: &Version) -> Self {
        Self { revision: version.revision(), cause: Cause::Own }
    }

    /// It dates the holder's versions above this. A removal hides none in other indexes, so it dates them all.
    fn dates_above(self) -> Revision {
        if matches!(self.cause, Cause::Removal(_)) { Revision(0) } else { self.revision }
    }

    /// Those of the document's doubts, and of the lacking index's removals.
    fn of_facts(document: &Document, lacking: Index) -> impl Iterator<Item = Self> {
        let doubts = document.every_doubt().map(|noted| Self {
            revision: noted.doubt.through,
            cause: Cause::Doubt { settled_at: noted.settled_at },
        });
        let removals = document.removals(lacking).iter();
        doubts.chain(
            removals.map(|it| Self { revision: it.version.revision, cause: Cause::Removal(it.commit) }),
        )
    }

    /// Every cut by which a view may find that `lacking` shows no revision.
    fn of_absence(document: &Document, lacking: Index) -> impl Iterator<Item = Self> {
        let deleted = document.tombstones().iter().map(|tombstone| tombstone.revision.get());
        std::iter::once(Revision(0))
            .chain(deleted)
            .map(Self::of_delete)
            .chain(Self::of_facts(document, lacking))
    }
}

/// "Some view may find that `lacking` lacks the document, because `holder` has had it since this time."
#[derive(Clone, Copy, PartialEq)]
pub struct Lead {
    pub lacking: Index,
    pub holder: Index,
    pub since: Timestamp,
    cut: Cut,
}

impl Lead {
    pub fn lack(&self) -> Lack {
        if self.cut.cause == Cause::Own { Lack::NewestRevision } else { Lack::AnyRevision }
    }

    /// Whether the two are one entry in a log.
    pub fn coincides_with(&self, other: &Self) -> bool {
        let place = |it: &Self| (it.lack(), it.lacking, it.holder, it.since);
        place(self) == place(other)
    }

    /// Whether a waiver's time may fail to settle that it covers the document.
    pub fn may_escape_waivers(&self, document: &Document) -> bool {
        self.lack() == Lack::AnyRevision && (!document.tombstones().is_empty() || document.has_facts())
    }
}

/// A waiver that was granted after all of these commits covers a lead by its time alone.
pub type Escapes = SmallVec<[(Index, Commit); 2]>;

fn escapes(document: &Document, lead: &Lead, version: &Version) -> Escapes {
    let Lead { lacking, since, cut, .. } = *lead;
    let has_removals = !document.removals(lacking).is_empty();
    let never_had_it =
        document.latest(lacking).is_none() && document.tombstones().is_empty() && !has_removals;
    if !lead.may_escape_waivers(document) || never_had_it {
        return Escapes::new();
    }
    // A view from before a release may be bound by a doubt that the waiver's commits are not.
    let has_release = document.every_doubt().any(|noted| noted.settled_at != Commit::NEVER);
    if has_removals || has_release || version.since_at_the_latest(cut.revision) != since {
        return Escapes::from_iter([(Index::Keyword, Commit::NEVER)]);
    }
    // Granting a waiver copies the deletes to the lacking index, so its own is the one that is sure to come first.
    let own = document.tombstone_at(lacking, Commit::NEVER);
    let delete = own.filter(|it| it.revision.get() == document.all_sealed()).or(document.highest_tombstone());
    let doubt = document.every_doubt().last().map(|noted| (Index::Keyword, noted.commit));
    delete.map(|it| (it.index, it.commit.get())).into_iter().chain(doubt).collect()
}

/// A document's gaps that are real given all that has been noted. Forgetting old versions never changes them.
#[derive(Default)]
pub struct OpenGaps {
    pub(super) leads: SmallVec<[(Lead, Escapes); 4]>,
    /// The indexes whose missing [edits](super::edits) count.
    pub(super) with_edits: PerIndex<bool>,
}

impl OpenGaps {
    pub(super) fn of(document: &Document, with_edits: PerIndex<bool>) -> Self {
        let mut open = Self { leads: SmallVec::new(), with_edits };
        let sealed = Cut::of_delete(document.all_sealed());
        for lacking in Index::ALL {
            match document.latest(lacking) {
                Some(own) if own.revision() > sealed.revision => {
                    if with_edits[lacking] {
                        open.add(document, lacking, Cut::of_own(own));
                    }
                }
                _ => open.add(document, lacking, sealed),
            }
            if document.has_facts() {
                Cut::of_facts(document, lacking).for_each(|cut| open.add(document, lacking, cut));
            }
        }
        open
    }

    #[inline]
    fn add(&mut self, document: &Document, lacking: Index, cut: Cut) {
        for holder in others(lacking) {
            let Some(version) = document.latest(holder).filter(|it| it.revision() > cut.dates_above()) else {
                continue;
            };
            let lead = Lead { lacking, holder, since: version.since(cut.revision), cut };
            if closed_by(document, &lead, version).is_none() {
                self.leads.push((lead, escapes(document, &lead, version)));
            }
        }
    }
}

/// An event after which no view needs the lead for the holder's `version`, or for an earlier one with the same time.
fn closed_by(document: &Document, lead: &Lead, version: &Version) -> Option<Event> {
    let Lead { lacking, holder, since, cut } = *lead;
    let arrived = match cut.cause {
        // The revision that was removed may be put again.
        Cause::Removal(commit) => {
            document.versions_above(lacking, Revision(0)).find(|it| it.born() >= commit)
        }
        _ => document.versions_above(lacking, cut.revision).next(),
    };
    if let Some(arrived) = arrived {
        return Some(Event::put(lacking, arrived.born()));
    }
    let is_own = cut.cause == Cause::Own;
    let ends_cut = |revision| {
        revision > cut.revision || is_own && revision == cut.revision || revision >= version.revision()
    };
    if let Some(tombstone) = document.highest_tombstone().filter(|it| ends_cut(it.revision.get())) {
        return Some(Event::delete(tombstone.index, tombstone.commit.get()));
    }
    if let Cause::Doubt { settled_at } = cut.cause
        && settled_at != Commit::NEVER
    {
        return Some(Event::put(Index::Keyword, settled_at));
    }
    if let Some(removed) = document.removed_by(holder, version) {
        return Some(Event::put(holder, removed));
    }
    if is_own && let Some(removed) = document.latest(lacking).and_then(|it| document.removed_by(lacking, it))
    {
        return Some(Event::put(lacking, removed));
    }
    // Only the earlier of two times counts. A later doubt may hide the third index's version, which undoes this.
    let third = others(lacking).find(|&index| index != holder)?;
    if let Some(other) = document.latest(third)
        && other.revision() > cut.revision.max(document.ever_doubted())
        && other.since(cut.revision) < since
        && document.removals(third).is_empty()
    {
        return Some(Event::put(third, other.born()));
    }
    // A release undoes this.
    let hidden = if is_own { cut.revision } else { version.revision() };
    let mut doubts = document.every_doubt();
    if let Some(noted) = doubts.find(|it| it.settled_at == Commit::NEVER && it.doubt.through >= hidden) {
        return Some(Event::delete(Index::Keyword, noted.commit));
    }
    document.version_after(holder, version).map(|next| Event::put(holder, next.born()))
}

/// Finds the closed gaps that a change to a document adds. Its open ones are found by [`OpenGaps`].
pub struct ClosedGaps<'a, F> {
    pub document: &'a Document,
    pub with_edits: PerIndex<bool>,
    pub add: F,
}

impl<F: FnMut(&Lead, Event)> ClosedGaps<'_, F> {
    fn of_version(&mut self, lacking: Index, holder: Index, version: &Version, cut: Cut) {
        let lead = Lead { lacking, holder, since: version.since(cut.revision), cut };
        if let Some(event) = closed_by(self.document, &lead, version) {
            (self.add)(&lead, event);
        }
    }

    /// For a new cut, under every version that a view may hold.
    pub fn of_cut(&mut self, lacking: Index, cut: Cut) {
        let document = self.document;
        for holder in others(lacking) {
            if document.latest(holder).is_none_or(|latest| latest.revision() <= cut.dates_above()) {
                continue;
            }
            let versions = SmallVec::<[_; 4]>::from_iter(document.versions_above(holder, cut.dates_above()));
            let in_run = versions.partition_point(|it| document.deleted(holder, it.born()) <= cut.revision);
            let mut rest = &versions[..in_run];
            while let Some(first) = rest.first() {
                // Within a run, which only a delete or a removal breaks, the time only falls.
                let since = first.since(cut.revision);
                let alike = match document.removals(holder) {
                    [] if cut.dates_above() == cut.revision => {
                        1 + rest[1..].partition_point(|it| it.since(cut.revision) == since)
                    }
                    _ => 1,
                };
                self.of_version(lacking, holder, rest[alike - 1], cut);
                rest = &rest[alike..];
            }
        }
    }

    /// For a put that has just won. The gaps of the version that it `replaced` serve it too, unless a fact has closed them.
    pub fn of_put(&mut self, index: Index, version: &Version, replaced: Option<&Version>) {
        let document = self.document;
        let before = replaced.filter(|_| !document.has_facts());
        let is_new = |cut: &Cut| {
            let is_shared = before.is_some_and(|it| {
                it.revision() > cut.revision && it.since(cut.revision) == version.since(cut.revision)
            });
            !is_shared
        };
        let deleted = document.deleted(index, version.born());
        let applies = |cut: &Cut| deleted <= cut.revision && cut.dates_above() < version.revision();
        for lacking in others(index) {
            let cuts = Cut::of_absence(document, lacking).filter(applies);
            cuts.filter(is_new).for_each(|cut| self.of_version(lacking, index, version, cut));
        }
        if self.with_edits[index] && before.is_none_or(|it| it.revision() != version.revision()) {
            self.of_cut(index, Cut::of_own(version));
        }
        let with_edits = self.with_edits;
        let behind = || others(index).filter(|&lacking| with_edits[lacking]);
        if behind().next().is_none() {
            return;
        }
        // The lacking index's revisions between two arrivals share a time, and the gap of the highest closes last.
        version.dates_not_in(before, |below, revision| {
            for lacking in behind() {
                let own = document.last_version_below(lacking, revision);
                if let Some(own) = own.filter(|own| own.revision() >= below.unwrap_or(deleted)) {
                    self.of_version(lacking, index, version, Cut::of_own(own));
                }
            }
        });
    }

    /// For every revision that an index may show at its commits from one on.
    pub fn of_edits(&mut self, lacking: Index, from: Commit) {
        let replaced = self.document.held(lacking, from).map_or(0, |held| held.revision().0 - 1);
        let own = self.document.versions_above(lacking, Revision(replaced));
        own.for_each(|version| self.of_cut(lacking, Cut::of_own(version)));
    }

    /// For a document that is read back, or has a new doubt, release or removal.
    pub fn of_all(&mut self) {
        let document = self.document;
        for lacking in Index::ALL {
            Cut::of_absence(document, lacking).for_each(|cut| self.of_cut(lacking, cut));
            if self.with_edits[lacking] {
                self.of_edits(lacking, Commit::ZERO);
            }
        }
    }
}
