//! Where a segment keeps the rows that searches have found to be dead or sealed, for later searches to skip.
//!
//! Only a row under a doubt can come back, with a settlement. So a set that has such rows is dropped when one arrives.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use tidemark_core::{Commit, PerIndex};

use crate::table::Ordinal;

/// Rows that are found a few at a time join the set once they would add one part in this many.
const GROWTH_ONE_IN: usize = 16;
/// A list of live strays serves this many commits. It only has too many rows as they die.
const STRAYS_KEPT_COMMITS: u64 = 32;

/// Some rows that are dead or sealed in every view from the commits `from` on.
#[derive(Default)]
struct GoneRows {
    from: PerIndex<Commit>,
    rows: Arc<FixedBitSet>,
    count: usize,
    /// By ordinal, some documents whose rows in the segment are all gone.
    documents: Arc<FixedBitSet>,
    /// The earliest keyword commit at which one of them was found to be under a doubt, or never.
    doubted_at: Commit,
}

/// The same, as some searches have found them.
pub struct Finds {
    pub from: PerIndex<Commit>,
    pub rows: Vec<u32>,
    pub documents: Vec<Ordinal>,
    pub doubted_at: Commit,
}

impl Finds {
    fn with(mut self, other: Self) -> Self {
        self.rows.extend(other.rows);
        self.documents.extend(other.documents);
        Self { from: self.from.merge(other.from), doubted_at: self.doubted_at.min(other.doubted_at), ..self }
    }
}

/// What searches have learnt of a segment's dead and sealed rows.
#[derive(Default)]
pub struct Gone {
    rows: ArcSwapOption<GoneRows>,
    waiting: Mutex<Option<Finds>>,
    /// The strays that had not died by this commit, if those are few.
    live_strays: ArcSwapOption<(Commit, Option<Arc<[u32]>>)>,
}

impl Gone {
    /// Fewer rows of a segment than this are not worth a new copy of its set.
    pub const LEAST_KEPT: usize = 256;

    /// `list` must give the rows that had not died by `at`.
    pub fn live_strays(&self, at: Commit, list: impl FnOnce() -> Option<Vec<u32>>) -> Option<Arc<[u32]>> {
        let known = self.live_strays.load();
        match known.as_deref() {
            Some((from, rows)) if (from.0..from.0 + STRAYS_KEPT_COMMITS).contains(&at.0) => rows.clone(),
            known => {
                let rows = list().map(Arc::from);
                if known.is_none_or(|(from, _)| *from < at) {
                    self.live_strays.store(Some(Arc::new((at, rows.clone()))));
                }
                rows
            }
        }
    }

    pub fn at(&self, at: PerIndex<Commit>, last_release: Commit) -> Option<Arc<FixedBitSet>> {
        self.read(at, last_release, |known| Some(known.rows.clone()))
    }

    pub fn documents_at(&self, at: PerIndex<Commit>, last_release: Commit) -> Option<Arc<FixedBitSet>> {
        self.read(at, last_release, |known| (!known.documents.is_empty()).then(|| known.documents.clone()))
    }

    fn read<T>(
        &self,
        at: PerIndex<Commit>,
        last_release: Commit,
        part: impl Fn(&GoneRows) -> Option<T>,
    ) -> Option<T> {
        let known = self.rows.load();
        known
            .as_deref()
            .filter(|known| at.reaches(&known.from) && last_release <= known.doubted_at)
            .and_then(part)
    }

    /// Takes what one search has found. A few rows wait for others, so that the set is seldom copied or put forward.
    pub fn add(&self, found: Finds, last_release: Commit) {
        let is_crowd = found.rows.len() >= Self::LEAST_KEPT;
        let mut waiting = self.waiting.lock();
        let found = match waiting.take().filter(|earlier| last_release <= earlier.doubted_at) {
            Some(earlier) => earlier.with(found),
            None => found,
        };
        let known = self.rows.load_full().filter(|known| last_release <= known.doubted_at);
        let known =
            known.unwrap_or_else(|| Arc::new(GoneRows { doubted_at: Commit::NEVER, ..GoneRows::default() }));
        if !is_crowd && found.rows.len() < Self::LEAST_KEPT.max(known.count / GROWTH_ONE_IN) {
            *waiting = Some(found);
            return;
        }
        let mut rows = (*known.rows).clone();
        rows.extend(found.rows.iter().map(|&row| row as usize));
        let count = rows.count_ones(..);
        // Rows that were known must not put the commits forward, or searches that trail could never use the set.
        if count >= known.count + Self::LEAST_KEPT / 2 {
            let mut documents = known.documents.clone();
            found
                .documents
                .iter()
                .for_each(|it| Arc::make_mut(&mut documents).grow_and_insert(it.0 as usize));
            let (from, doubted_at) = (known.from.merge(found.from), known.doubted_at.min(found.doubted_at));
            self.rows.store(Some(Arc::new(GoneRows {
                from,
                rows: Arc::new(rows),
                count,
                documents,
                doubted_at,
            })));
        }
    }
}
