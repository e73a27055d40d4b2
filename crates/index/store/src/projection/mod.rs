//! Copies of the commonest fields in the dense segments' row order, so that a filter picks dense rows directly.
//! Going from each matching keyword row to its dense row instead costs several cache misses a match.
//!
//! A copy lives in memory, and narrows what is scored. A candidate that it cannot [vouch for](Projected::proves) is tested
//! against its keyword row. So it may name too many rows, but never too few. Take a search at keyword commit K, and a
//! document whose keyword row there passes the filter. That row was born
//!
//! - by the time of the copy, which is not used for an earlier K. Then it is the row that was copied;
//! - or later, up to `Projections::keyword_through`. Then the document's dense rows are listed as unknown;
//! - or later still. The search looks those few rows up for itself.
//!
//! An edit soon ends the old dense row too, so unknown rows stay few if the dead are forgotten. Searches at
//! earlier dense commits, such as later pages, use the projections of their own time.

mod copy;
mod projected;

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use arc_swap::ArcSwap;
use copy::FieldsCopy;
use parking_lot::{Mutex, MutexGuard};
pub use projected::Projected;
use tidemark_core::{Commit, Index, Revision};
use tidemark_fields::Sought;
use tidemark_segment::verify_reads;
use tidemark_vector::{DenseSegment, Subset};

use crate::{
    Store,
    formats::KeywordFormat,
    index::Snapshot,
    segment::{self, Segment},
    table::{Ordinal, Table},
};

/// A copy is made afresh once one live row in this many is unknown to it, but not within this many keyword
/// commits of the last time.
const STALE_SHARE: usize = 32;
const LEAST_AGE_COMMITS: u64 = 200;
/// The newest projections serve searches that trail the dense index by up to this many commits.
const TRAILING_COMMITS: u64 = 3;
/// The copies catch up once they are this many keyword commits behind. Each search looks up what they lack.
const LAGGING_COMMITS: u64 = 3;
/// Catching up goes over all the unknown rows, so it waits a commit longer for each so many of their entries.
const UNKNOWN_A_COMMIT: usize = 8192;
/// Earlier ones are kept about this many dense commits apart.
const KEPT_EVERY_COMMITS: u64 = 12;
/// A segment gets a copy before any search asks, if it has this many rows and one in this many of all. Making them all
/// at the first filtered search would take seconds, in which such searches cost fifty times as much.
const UNASKED_ROWS: u64 = 1 << 18;
const UNASKED_ONE_IN: u64 = 16;
/// A segment is small up to this many times the least size that gets a copy. That covers a busy checkpoint's.
const SMALL_TIMES_LEAST: u32 = 32;
/// Documents are looked up this many at a time, with their cache misses overlapped.
const BATCH: usize = 64;

type Dense = Arc<Segment<DenseSegment>>;

#[derive(Clone)]
struct Projection {
    segment: Weak<Segment<DenseSegment>>,
    copy: Arc<FieldsCopy>,
    /// The rows whose fields may differ from the copy's.
    unknown: Arc<Subset>,
}

#[derive(Default)]
pub struct Projections {
    /// Keyword rows born up to here are accounted for.
    pub keyword_through: Commit,
    /// Dense rows that died by here are not.
    dense_from: Commit,
    list: Vec<Projection>,
}

#[derive(Default)]
pub struct Projector {
    /// Oldest first, back to the dense floor.
    history: ArcSwap<Vec<Arc<Projections>>>,
    /// Until a filtered search has come, only the largest segments get copies, so that a first load pays for few.
    is_wanted: AtomicBool,
    /// Making a large copy takes seconds, so this is not held for it.
    publishing: Mutex<()>,
}

impl Projector {
    /// A store that opens with rows is about to take its share of the searches, so it should not wait for one.
    pub fn new(has_rows: bool) -> Self {
        Self { is_wanted: has_rows.into(), ..Self::default() }
    }

    /// The copies for a filtered search at this dense commit. Held commits below the floor have none.
    pub fn at(&self, dense: Commit) -> Arc<Projections> {
        if !self.is_wanted.load(Relaxed) {
            self.is_wanted.store(true, Relaxed);
        }
        let history = self.history.load();
        history.iter().rfind(|projections| projections.dense_from <= dense).cloned().unwrap_or_default()
    }

    fn newest(&self) -> Arc<Projections> {
        self.history.load().last().cloned().unwrap_or_default()
    }

    fn publish(&self, newest: Projections, dense_floor: Commit) {
        let mut history = Vec::clone(&self.history.load());
        if let [.., before, _] = &history[..]
            && newest.dense_from.0 <= before.dense_from.0 + KEPT_EVERY_COMMITS
        {
            history.pop();
        }
        history.push(Arc::new(newest));
        let expired = history.partition_point(|projections| projections.dense_from <= dense_floor);
        history.drain(..expired.saturating_sub(1));
        // A copy must not outlast its segment, or its memory would count twice over.
        let is_current = |projection: &Projection| projection.segment.strong_count() > 0;
        for projections in history.iter_mut().filter(|projections| !projections.list.iter().all(is_current)) {
            let list =
                projections.list.iter().filter(|&projection| is_current(projection)).cloned().collect();
            *projections = Arc::new(Projections { list, ..**projections });
        }
        self.history.store(Arc::new(history));
    }
}

impl Projections {
    /// Nothing, if the segment has no copy that serves the filter at this keyword commit.
    pub fn project<'a>(
        &'a self,
        segment: &'a Dense,
        sought: &Sought<'_>,
        keyword: Commit,
    ) -> Option<Projected<'a>> {
        let Projection { copy, unknown, .. } = self.find(segment).filter(|own| own.copy.at <= keyword)?;
        Projected::new(&segment.format, copy, unknown, sought)
    }

    fn find(&self, segment: &Dense) -> Option<&Projection> {
        self.list.iter().find(|projection| projection.segment.as_ptr() == Arc::as_ptr(segment))
    }
}

impl Store {
    /// Makes the copies that are missing or stale. `coming` is a merged segment that is about to be published.
    pub(crate) fn refresh_projections(&self, coming: Option<&Dense>) {
        self.catch_up_with(self.projector.publishing.lock(), None);
        self.make_copies(coming, u32::MAX);
    }

    /// Makes the missing or stale copies that take no longer than a merge in memory. They need not wait for a merge on disk to end.
    pub(crate) fn make_small_copies(&self) {
        self.make_copies(None, self.small_rows());
    }

    fn small_rows(&self) -> u32 {
        self.config.min_projected_rows.saturating_mul(SMALL_TIMES_LEAST)
    }

    fn make_copies(&self, coming: Option<&Dense>, most_rows: u32) {
        let (known, dense) = (self.projector.newest(), Arc::clone(&self.dense.snapshot()));
        let least_rows = match self.projector.is_wanted.load(Relaxed) {
            true => self.config.min_projected_rows.into(),
            false => UNASKED_ROWS.max(dense.documents / UNASKED_ONE_IN),
        };
        let is_due = |segment: &&Dense| match known.find(segment) {
            Some(projection) => projection.is_stale(segment, known.keyword_through),
            None => u64::from(segment.rows()) >= least_rows,
        };
        for segment in coming
            .into_iter()
            .chain(dense.segments.iter())
            .filter(|own| own.rows() <= most_rows)
            .filter(is_due)
        {
            let (keyword, dense_from) = (Arc::clone(&self.keyword.snapshot()), self.trailing_dense());
            // Only live rows are copied, as a document has one at most.
            let (live, dead): (Vec<u32>, Vec<u32>) =
                (0..segment.rows()).partition(|&row| segment.died(row) == Commit::NEVER);
            let Some(copy) = FieldsCopy::new(&self.documents.table, &keyword, segment, &live) else {
                continue;
            };
            if segment.rows() > self.small_rows() {
                let demanded = known.list.iter().flat_map(|projection| projection.copy.demanded());
                copy.prepare(&segment.format, &Vec::from_iter(demanded));
            }
            let made = Projection::new(segment, Arc::new(copy), dead.into_iter(), dense_from);
            self.catch_up_with(self.projector.publishing.lock(), Some(made));
        }
    }

    /// Catches the copies up with the keyword index, if that is due and nobody else is at it.
    pub(crate) fn catch_up_projections(&self) {
        let known = self.projector.newest();
        let unknown: usize = known.list.iter().map(|projection| projection.unknown.entries().len()).sum();
        let due = known.keyword_through.0 + LAGGING_COMMITS + (unknown / UNKNOWN_A_COMMIT) as u64;
        if !known.list.is_empty()
            && self.projector.is_wanted.load(Relaxed)
            && self.keyword.snapshot().applied.commit.0 >= due
            && let Some(publishing) = self.projector.publishing.try_lock()
        {
            self.catch_up_with(publishing, None);
        }
    }

    fn trailing_dense(&self) -> Commit {
        Commit(self.dense.snapshot().applied.commit.0.saturating_sub(TRAILING_COMMITS))
    }

    /// `made` has a new copy, which takes the place of any other of its segment.
    fn catch_up_with(&self, _publishing: MutexGuard<'_, ()>, made: Option<Projection>) {
        let (old, keyword) = (self.projector.newest(), Arc::clone(&self.keyword.snapshot()));
        let (keyword_through, dense_from) = (keyword.applied.commit, self.trailing_dense());
        let caught_up = |projections: Vec<&Projection>, since: Commit| -> Vec<Projection> {
            let versions = (!projections.is_empty())
                .then(|| rewritten(&self.documents.table, &keyword, since, dense_from));
            let each = projections.into_iter().filter_map(|Projection { segment, copy, unknown }| {
                let segment = segment.upgrade()?;
                let own = versions
                    .iter()
                    .flatten()
                    .filter(|(_, born)| (segment.span().first..=segment.span().last).contains(born));
                let rewritten =
                    segment::locate_all(std::slice::from_ref(&segment), &Vec::from_iter(own.copied()));
                let earlier = unknown.entries().iter().copied().filter(|&entry| entry < segment.rows());
                let unknown = earlier.chain(rewritten.into_iter().flatten().map(|location| location.row));
                Some(Projection::new(&segment, copy.clone(), unknown, dense_from))
            });
            each.collect()
        };
        let kept =
            old.list.iter().filter(|own| made.as_ref().is_none_or(|made| !made.segment.ptr_eq(&own.segment)));
        let mut list = caught_up(kept.collect(), old.keyword_through);
        list.extend(made.iter().flat_map(|made| caught_up(vec![made], made.copy.at)));
        verify_reads();
        self.projector.publish(
            Projections { keyword_through, dense_from, list },
            self.dense.snapshot().retention.floor,
        );
    }
}

/// The dense versions that outlived `dense_from`, of the documents that got a keyword row after `since`.
fn rewritten(
    table: &Table,
    keyword: &Snapshot<KeywordFormat>,
    since: Commit,
    dense_from: Commit,
) -> Vec<(Ordinal, Commit)> {
    let mut ordinals = Vec::new();
    for segment in keyword.segments.iter().filter(|segment| segment.span().last > since) {
        ordinals.extend(
            (0..segment.rows()).filter(|&row| segment.born(row) > since).map(|row| segment.ordinal(row)),
        );
    }
    // A much-edited document has many rows in both indexes, and is gone through once.
    ordinals.sort_unstable();
    ordinals.dedup();
    let mut versions = Vec::new();
    for batch in ordinals.chunks(BATCH) {
        batch.iter().for_each(|&ordinal| table.prefetch(ordinal));
        for &ordinal in batch {
            let document = table.lock(ordinal);
            let first = document.held(Index::Dense, dense_from);
            let all = document.versions_above(Index::Dense, Revision(0));
            let later = all.filter(|version| version.born() > dense_from);
            versions.extend(first.into_iter().chain(later).map(|version| (ordinal, version.born())));
        }
    }
    versions
}

impl Projection {
    fn new(
        segment: &Dense,
        copy: Arc<FieldsCopy>,
        unknown: impl Iterator<Item = u32>,
        dense_from: Commit,
    ) -> Self {
        let unknown = unknown.filter(|&row| segment.died(row) > dense_from).collect();
        Self { segment: Arc::downgrade(segment), copy, unknown: Subset::new(&segment.format, unknown) }
    }

    fn is_stale(&self, segment: &Dense, keyword: Commit) -> bool {
        self.unknown.entries().len() * STALE_SHARE > segment.format.entries() as usize
            && keyword.0 >= self.copy.at.0 + LEAST_AGE_COMMITS
    }
}
