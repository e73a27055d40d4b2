//! Finds the documents that one index lacks and another has, oldest first, for any readable view.
//!
//! A *gap* says: "some view may find this document missing from index L, because index H has had it since
//! time t". Gaps are only leads. A reader checks each against the document table, so a surplus gap costs
//! time and never a wrong answer. What must hold is that no missing document is without a lead.
//!
//! A gap is *open* if it is real given every put, delete, doubt and release noted so far. Otherwise it is *closed* by one
//! event, such as L's own put, and only views that don't include that event look at it. So a search at a
//! recent view reads the first open gap and the few closed a moment ago, however many documents are missing or withheld.
//!
//! Take a view that needs a gap, and the last event of that document which it includes. The gap was then either closed
//! by an event that the view lacks, or it was open. An open one stays so until some later event closes it, which the view
//! lacks too. [`leads`] has the rules for one document.

mod edits;
mod escapes;
mod horizon;
mod leads;
mod log;
#[cfg(test)]
mod tests;

use edits::KeptFrom;
use escapes::EscapeLog;
use horizon::Horizon;
pub use leads::OpenGaps;
use leads::{ClosedGaps, Cut, Lead};
pub use log::Event;
use log::GapLog;
use parking_lot::RwLock;
use tidemark_core::{Commit, Commits, Index, PerIndex, Revision, Timestamp, View, Waiver};
use tidemark_segment::Stopped;

use crate::{
    retention::Retention,
    table::{Born, Document, Lack, Ordinal, Table, Version},
    timeline::Timeline,
};

/// About a millisecond of work.
const STEPS_BETWEEN_CHECKS: u32 = 1 << 12;
/// Lower than any gap's time, so it ends a visit.
pub const NO_MORE: Timestamp = Timestamp(-1);

/// By the index that lacks the document, and then the one that has it.
type PerPair<T> = PerIndex<PerIndex<T>>;

fn others(index: Index) -> impl Iterator<Item = Index> {
    Index::ALL.into_iter().filter(move |&other| other != index)
}

/// Changes are made under the document's lock, so that they reach the logs in the order they happened.
#[derive(Default)]
pub struct Gaps {
    /// For an index that shows no revision.
    absent: PerPair<GapLog>,
    /// For one that shows a lower revision.
    behind: PerPair<GapLog>,
    /// By the index that is behind.
    edits: PerIndex<KeptFrom>,
    /// Some of the absent again.
    escapes: PerPair<EscapeLog>,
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
    pub lack: Lack,
    pub stop: &'a dyn Fn() -> bool,
}

/// Keeps the latest time that still interests a reader, and asks now and then whether to stop.
struct Visit<'a, F> {
    stop: &'a dyn Fn() -> bool,
    visit: F,
    until: Timestamp,
    steps: u32,
    is_stopped: bool,
}

impl<F: FnMut(Timestamp, Ordinal) -> Option<Timestamp>> Visit<'_, F> {
    fn step(&mut self) {
        self.steps = self.steps.wrapping_add(1);
        if self.steps.is_multiple_of(STEPS_BETWEEN_CHECKS) && (self.stop)() {
            (self.is_stopped, self.until) = (true, NO_MORE);
        }
    }

    fn lead(&mut self, since: Timestamp, ordinal: Ordinal) -> Timestamp {
        self.step();
        self.until = (self.visit)(since, ordinal).map_or(self.until, |wanted| wanted.min(self.until));
        self.until
    }
}

impl Gaps {
    /// What the calls below need to know of a document before it is changed. It must stay locked until they return.
    pub fn before(&self, document: &Document) -> OpenGaps {
        OpenGaps::of(document, self.with_edits())
    }

    fn with_edits(&self) -> PerIndex<bool> {
        PerIndex::from_fn(|index| self.edits[index].are_kept())
    }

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
        self.closed(ordinal, document, before).of_put(index, version, replaced.as_ref());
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
            let mut closed = self.closed(ordinal, document, before);
            Index::ALL.into_iter().for_each(|lacking| closed.of_cut(lacking, Cut::of_delete(revision)));
        }
    }

    /// Follows a doubt, a release or a removal.
    pub fn after_fact(&self, ordinal: Ordinal, document: &Document, before: &OpenGaps, event: Event) {
        self.update_open(ordinal, document, before, event);
        self.closed(ordinal, document, before).of_all();
    }

    /// Adds the gaps of a document that has been read back from disk, for the views from `oldest` on.
    pub fn restore(&self, ordinal: Ordinal, document: &Document, oldest: &Commits) {
        let held = |index| document.held(index, oldest[index]).map(Version::revision);
        let latest = Index::ALL.into_iter().filter_map(|index| document.latest(index));
        let newest = latest.map(Version::revision).max();
        if !document.has_facts() && Index::ALL.into_iter().all(|index| held(index) == newest) {
            return;
        }
        let open = self.before(document);
        self.open(ordinal, &open, &OpenGaps::default());
        let oldest = View { at: *oldest, seals: *oldest };
        let add = |lead: &Lead, event: Event| {
            if !event.is_in(&oldest) {
                self.add_closed(ordinal, document, lead, event);
            }
        };
        ClosedGaps { document, with_edits: open.with_edits, add }.of_all();
    }

    fn log_of(&self, lead: &Lead) -> &GapLog {
        let logs = if lead.lack() == Lack::AnyRevision { &self.absent } else { &self.behind };
        &logs[lead.lacking][lead.holder]
    }

    fn closed<'a>(
        &'a self,
        ordinal: Ordinal,
        document: &'a Document,
        before: &OpenGaps,
    ) -> ClosedGaps<'a, impl FnMut(&Lead, Event) + use<'a>> {
        ClosedGaps {
            document,
            with_edits: before.with_edits,
            add: move |lead: &Lead, event| self.add_closed(ordinal, document, lead, event),
        }
    }

    fn add_closed(&self, ordinal: Ordinal, document: &Document, lead: &Lead, event: Event) {
        self.log_of(lead).add_closed(lead.since, ordinal, event);
        if lead.may_escape_waivers(document) {
            self.escapes[lead.lacking][lead.holder].closed.add_closed(lead.since, ordinal, event);
        }
    }

    fn open(&self, ordinal: Ordinal, after: &OpenGaps, before: &OpenGaps) {
        for (lead, escapes) in after.leads.iter().filter(|gap| !before.leads.contains(gap)) {
            self.log_of(lead).open(lead.since, ordinal);
            let log = &self.escapes[lead.lacking][lead.holder];
            escapes.iter().for_each(|&escape| log.open(escape, lead.since, ordinal));
        }
    }

    fn update_open(&self, ordinal: Ordinal, document: &Document, before: &OpenGaps, event: Event) {
        let after = OpenGaps::of(document, before.with_edits);
        self.open(ordinal, &after, before);
        for (lead, escapes) in before.leads.iter().filter(|gap| !after.leads.contains(gap)) {
            let staying = || after.leads.iter().filter(|(other, _)| other.coincides_with(lead));
            match staying().next() {
                Some(_) => self.log_of(lead).add_closed(lead.since, ordinal, event),
                None => self.log_of(lead).close(lead.since, ordinal, event),
            }
            let log = &self.escapes[lead.lacking][lead.holder];
            if lead.may_escape_waivers(document) {
                log.closed.add_closed(lead.since, ordinal, event);
            }
            for &escape in escapes.iter().filter(|&it| !staying().any(|(_, own)| own.contains(it))) {
                log.remove(escape, lead.since, ordinal);
            }
        }
    }

    /// Notes an index's floor and holds, as of its commit at `time`.
    pub fn follow(&self, index: Index, retention: &Retention, time: Timestamp) {
        self.horizon.write().follow(index, retention, time);
    }

    /// Notes the floors and holds of a store that is being opened.
    pub fn reopen(&self, saved: PerIndex<(&Retention, &Timeline)>) {
        *self.horizon.write() = Horizon::reopened(saved);
        self.prune();
    }

    /// Forgets some of the closed gaps that are past the [`horizon`].
    pub fn prune(&self) {
        let horizon = self.horizon.read().clone();
        for lacking in Index::ALL {
            for holder in others(lacking) {
                self.absent[lacking][holder].prune(&horizon);
                self.behind[lacking][holder].prune(&horizon);
                self.escapes[lacking][holder].closed.prune(&horizon);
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
    ) -> Result<(), Stopped> {
        let &Wanted { view, times, lacking, lack, stop, .. } = wanted;
        let mut visit = Visit { stop, visit, until: Timestamp(i64::MAX), steps: 0, is_stopped: false };
        let behind = (lack == Lack::NewestRevision).then_some(&self.behind);
        for logs in std::iter::once(&self.absent).chain(behind) {
            for holder in others(lacking) {
                let until = visit.until.min(times[holder]);
                logs[lacking][holder].visit(&view, from, until, |since, ordinal| visit.lead(since, ordinal));
            }
        }
        self.visit_past_horizon(wanted, from, visit)
    }

    /// Like [`Self::visit`] from the beginning to the waiver's time, but it may pass over the documents that the waiver covers.
    /// Those with a delete or doubt after its commits are always visited, if the index shows no revision.
    pub fn visit_escapes(
        &self,
        wanted: &Wanted<'_>,
        Waiver { through, granted_at }: Waiver,
        visit: impl FnMut(Timestamp, Ordinal) -> Option<Timestamp>,
    ) -> Result<(), Stopped> {
        let &Wanted { view, times, lacking, stop, .. } = wanted;
        let mut visit = Visit { stop, visit, until: through, steps: 0, is_stopped: false };
        for holder in others(lacking) {
            let (log, until) = (&self.escapes[lacking][holder], visit.until.min(times[holder]));
            log.visit_open(&granted_at, until, |since, ordinal| visit.lead(since, ordinal));
            let until = until.min(visit.until);
            log.closed.visit(&view, Timestamp(0), until, |since, ordinal| visit.lead(since, ordinal));
        }
        self.visit_past_horizon(wanted, Timestamp(0), visit)
    }

    /// Goes through the table if the view may need gaps that were not kept. That is known only after the logs have been read,
    /// as the floor may have passed a held commit meanwhile.
    fn visit_past_horizon(
        &self,
        &Wanted { table, view, times, lacking, lack, .. }: &Wanted<'_>,
        from: Timestamp,
        mut visit: Visit<'_, impl FnMut(Timestamp, Ordinal) -> Option<Timestamp>>,
    ) -> Result<(), Stopped> {
        let lacks_edits = lack == Lack::NewestRevision && view.at[lacking] < self.edits[lacking].get();
        let complete = if lacks_edits { NO_MORE } else { self.horizon.read().complete_through(&view) };
        let newest = others(lacking).map(|holder| times[holder]).max().unwrap_or(NO_MORE);
        for ordinal in (0..table.length()).map(Ordinal) {
            if visit.until.min(newest) <= complete {
                break;
            }
            visit.step();
            let document = table.sight(ordinal, &view);
            if document.born[lacking].is_some()
                && (lack == Lack::AnyRevision || !document.has_mixed_revisions)
            {
                continue;
            }
            let since = table.lock(ordinal).missing_since(lacking, lack, &view);
            if let Some(since) =
                since.filter(|&since| since > complete && (from..=visit.until).contains(&since))
            {
                visit.lead(since, ordinal);
            }
        }
        if visit.is_stopped { Err(Stopped) } else { Ok(()) }
    }
}
