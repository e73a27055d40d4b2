//! Finds the documents that one index lacks and another has, oldest first, for any readable view.
//!
//! A *gap* says: "some view may find this document missing from index L, because index H has had it since
//! time t". Gaps are only leads. A reader checks each against the document table, so a surplus gap costs
//! time and never a wrong answer. What must hold is that no missing document is without a lead.
//!
//! A gap is *open* if it is real given every put and delete noted so far. Otherwise it is *closed* by one
//! event, such as L's own put, and only views that don't include that event look at it. So a search at a
//! recent view reads the first open gap and the few closed a moment ago, however many documents are missing.
//!
//! Two things make a document go missing, and each adds gaps: an arrival in H, and a delete, which may take
//! L's revision away and leave H's.
//!
//! Gaps know nothing of doubts and removals. Those mostly leave surplus leads, and the few documents that one may have made
//! missing are visited apart.

mod horizon;
mod log;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use horizon::Horizon;
use log::{Event, GapLog};
use parking_lot::RwLock;
use tidemark_core::{Commit, CommitStamp, Commits, Index, PerIndex, Revision, Timestamp, View};

use crate::table::{Born, Document, Ordinal, Table, Version};

/// By the index that lacks the document, and then the one that has it.
type PerPair<T> = PerIndex<PerIndex<T>>;

fn others(index: Index) -> impl Iterator<Item = Index> {
    Index::ALL.into_iter().filter(move |&other| other != index)
}

/// Changes are made under the document's lock, so that they reach the logs in the order they happened.
#[derive(Default)]
pub struct Gaps {
    logs: PerPair<GapLog>,
    /// The same again for the documents that have had a delete. A waiver's time does not settle whether it covers those.
    after_deletes: PerPair<GapLog>,
    /// No log has been pruned by a later one.
    horizon: RwLock<Horizon>,
}

/// Asks for the documents that a view finds missing from one index.
pub struct Wanted<'a> {
    pub table: &'a Table,
    pub view: View,
    /// Those of the pinned commits.
    pub times: PerIndex<Timestamp>,
    pub lacking: Index,
}

/// A document's open gaps, taken just before a change to it.
#[derive(Default, PartialEq)]
pub struct OpenGaps(PerPair<Option<Timestamp>>);

impl OpenGaps {
    pub fn of(document: &Document) -> Self {
        let sealed = document.all_sealed();
        let has =
            PerIndex::from_fn(|index| document.latest(index).filter(|latest| latest.revision() > sealed));
        Self(PerIndex::from_fn(|lacking| {
            PerIndex::from_fn(|holder| {
                let version = has[holder].filter(|_| has[lacking].is_none())?;
                let since = version.since(sealed);
                closed_by(document, lacking, holder, version, since).is_none().then_some(since)
            })
        }))
    }
}

/// The times since which a view may find that `holder`'s `version` makes the document missing, one for each seal. The gaps of
/// the version before serve this one too, so times that they share are left out.
fn new_times<'a>(
    document: &'a Document,
    holder: Index,
    before: Option<&'a Version>,
    version: &'a Version,
) -> impl Iterator<Item = (&'a Version, Timestamp)> {
    let own = document.deleted(holder, version.born());
    let deleted = document.tombstones().iter().map(|tombstone| tombstone.revision.get());
    let higher = deleted.filter(move |&sealed| own < sealed && sealed < version.revision());
    std::iter::once(own).chain(higher).filter_map(move |sealed| {
        let since = version.since(sealed);
        let is_shared =
            before.is_some_and(|before| before.revision() > sealed && before.since(sealed) == since);
        (!is_shared).then_some((version, since))
    })
}

/// An event after which `holder`'s `version` does not make the document missing from `lacking` since `since`.
fn closed_by(
    document: &Document,
    lacking: Index,
    holder: Index,
    version: &Version,
    since: Timestamp,
) -> Option<Event> {
    let sealed = document.all_sealed();
    if let Some(arrived) = document.versions_above(lacking, sealed).next() {
        return Some(Event::put(lacking, arrived.born()));
    }
    let Some(tombstone) = document.highest_tombstone() else {
        // With no deletes, arrival times never change, and the earlier of two is the one that counts.
        let third = others(lacking).find(|&index| index != holder)?;
        let earlier =
            document.versions_above(third, sealed).next().filter(|first| first.since(sealed) < since);
        return earlier.map(|first| Event::put(third, first.born()));
    };
    if version.revision() <= sealed || version.since(sealed) != since {
        return Some(Event::delete(tombstone.index, tombstone.commit.get()));
    }
    let superseding = document.latest(holder).filter(|latest| latest.since(sealed) != since);
    superseding.map(|latest| Event::put(holder, latest.born()))
}

impl Gaps {
    /// Follows a put that has just won.
    pub fn after_put(
        &self,
        ordinal: Ordinal,
        document: &Document,
        before: &OpenGaps,
        index: Index,
        Born { version, replaced, .. }: &Born,
    ) {
        self.update_open(ordinal, document, before, Event::put(index, version.born()));
        self.add(ordinal, document, index, new_times(document, index, replaced.as_ref(), version));
    }

    /// Follows a delete that has just made a tombstone.
    pub fn after_delete(
        &self,
        ordinal: Ordinal,
        document: &Document,
        before: &OpenGaps,
        (index, commit): (Index, Commit),
        revision: Revision,
    ) {
        self.update_open(ordinal, document, before, Event::delete(index, commit));
        // The same delete in a second index can make nothing missing that the first could not.
        if document.tombstones().iter().filter(|other| other.revision.get() == revision).count() == 1 {
            for holder in Index::ALL {
                let left = document.versions_above(holder, revision);
                self.add(ordinal, document, holder, left.map(|version| (version, version.since(revision))));
            }
        }
    }

    /// Adds the gaps of a document that has been read back from disk, for the views from `oldest` on.
    pub fn restore(&self, ordinal: Ordinal, document: &Document, oldest: &Commits) {
        let sealed = document.all_sealed();
        let arrival = |index| document.versions_above(index, sealed).next().map(Version::born);
        if Index::ALL.into_iter().all(|index| arrival(index).is_some_and(|born| born <= oldest[index])) {
            return;
        }
        for holder in Index::ALL {
            let versions = || document.versions_above(holder, Revision(0));
            let befores = std::iter::once(None).chain(versions().map(Some));
            let times =
                befores.zip(versions()).flat_map(|(before, own)| new_times(document, holder, before, own));
            self.add(ordinal, document, holder, times);
        }
    }

    fn logs_of(&self, document: &Document, lacking: Index, holder: Index) -> impl Iterator<Item = &GapLog> {
        let after_delete =
            (!document.tombstones().is_empty()).then_some(&self.after_deletes[lacking][holder]);
        std::iter::once(&self.logs[lacking][holder]).chain(after_delete)
    }

    fn update_open(&self, ordinal: Ordinal, document: &Document, before: &OpenGaps, event: Event) {
        let after = OpenGaps::of(document);
        if after == *before {
            return;
        }
        for lacking in Index::ALL {
            for holder in others(lacking) {
                let (was, is) = (before.0[lacking][holder], after.0[lacking][holder]);
                if let Some(since) = was.filter(|_| was != is) {
                    self.logs_of(document, lacking, holder).for_each(|log| log.close(since, ordinal, event));
                }
                if let Some(since) = is.filter(|_| was != is) {
                    self.logs_of(document, lacking, holder).for_each(|log| log.open(since, ordinal));
                }
            }
        }
    }

    /// Adds a gap for each version of `holder` with its time, leaving out immediate repeats.
    fn add<'a>(
        &self,
        ordinal: Ordinal,
        document: &Document,
        holder: Index,
        arrivals: impl Iterator<Item = (&'a Version, Timestamp)>,
    ) {
        let mut previous = PerIndex::from_fn(|_| None);
        for (version, since) in arrivals {
            for lacking in others(holder) {
                let event = closed_by(document, lacking, holder, version, since);
                if previous[lacking] == Some((since, event)) {
                    continue;
                }
                previous[lacking] = Some((since, event));
                for log in self.logs_of(document, lacking, holder) {
                    match event {
                        Some(event) => log.add_closed(since, ordinal, event),
                        None => log.open(since, ordinal),
                    }
                }
            }
        }
    }

    /// Notes an index's floor, and the held commits below it if they have changed.
    pub fn follow(&self, index: Index, floor: Commit, held: Option<Arc<[CommitStamp]>>) {
        let mut horizon = self.horizon.write();
        horizon.floor[index] = floor;
        if let Some(held) = held {
            horizon.held[index] = held;
        }
    }

    /// Forgets some of the closed gaps that are past the [`horizon`].
    pub fn prune(&self) {
        let horizon = self.horizon.read().clone();
        for lacking in Index::ALL {
            for logs in [&self.logs, &self.after_deletes] {
                others(lacking).for_each(|holder| logs[lacking][holder].prune(&horizon));
            }
        }
    }

    /// Visits every lead for documents that are missing since `from` or later; some perhaps twice.
    /// `visit` returns the latest time that still interests it.
    pub fn visit(
        &self,
        wanted: &Wanted<'_>,
        from: Timestamp,
        visit: impl FnMut(Timestamp, Ordinal) -> Option<Timestamp>,
    ) {
        self.visit_logs(&self.logs, wanted, (from, Timestamp(i64::MAX)), visit);
    }

    /// Like [`Self::visit`] from the beginning to `until`, but it may pass over documents that have had no delete.
    pub fn visit_after_deletes(
        &self,
        wanted: &Wanted<'_>,
        until: Timestamp,
        visit: impl FnMut(Timestamp, Ordinal) -> Option<Timestamp>,
    ) {
        self.visit_logs(&self.after_deletes, wanted, (Timestamp(0), until), visit);
    }

    fn visit_logs(
        &self,
        logs: &PerPair<GapLog>,
        &Wanted { table, view, times, lacking }: &Wanted<'_>,
        (from, mut until): (Timestamp, Timestamp),
        mut visit: impl FnMut(Timestamp, Ordinal) -> Option<Timestamp>,
    ) {
        for holder in others(lacking) {
            logs[lacking][holder].visit(&view, from, until.min(times[holder]), |since, ordinal| {
                until = visit(since, ordinal).map_or(until, |wanted| wanted.min(until));
                until
            });
        }
        for ordinal in table.unusual.parted.members() {
            let since = table.lock(ordinal).missing_since(lacking, &view);
            if let Some(since) = since.filter(|since| (from..=until).contains(since)) {
                until = visit(since, ordinal).map_or(until, |wanted| wanted.min(until));
            }
        }

        // Only now, as the floor may have passed a held commit while the logs were read.
        let Some(complete) = self.horizon.read().complete_through(&view, times) else { return };
        until = others(lacking).map(|holder| until.min(times[holder])).max().unwrap_or(until);
        for ordinal in (0..table.length()).map(Ordinal) {
            if until <= complete {
                break;
            } else if table.sight(ordinal, &view).born[lacking].is_some() {
                continue;
            }
            let since = table.lock(ordinal).missing_since(lacking, &view);
            if let Some(since) = since.filter(|&since| since > complete && (from..=until).contains(&since)) {
                until = visit(since, ordinal).map_or(until, |wanted| wanted.min(until));
            }
        }
    }
}
