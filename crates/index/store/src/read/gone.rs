//! Passing quickly over many rows that score well and are not eligible.
//!
//! Such rows never raise a search's threshold, so each must be looked at. They come in crowds: near-duplicates that
//! another index has yet to receive, or a docket that was sealed at once. A dense search that meets a crowd weeds its
//! rows in bulk. Those that are dead or sealed stay so, and either stage leaves them with the segment for later searches to skip.
//! Only a vector under a veil can come back, with a public text. So a set that has such rows is dropped when one arrives.

use std::{ops::Range, sync::Arc};

use arc_swap::ArcSwapOption;
use fixedbitset::{Block, FixedBitSet};
use tidemark_core::{Commit, Index, PerIndex};
use tidemark_segment::RowFilter;
use tidemark_vector::{DenseSegment, Hopeful};

use super::collector::StageCollector;
use crate::{Store, documents::Documents, formats::IndexFormat, store::with_index};

/// Fewer rows of a segment than this are not worth a new copy of its set.
const LEAST_KEPT: usize = 256;
/// Each row's life, and then its document, is asked for this many rows early.
const AHEAD: usize = 32;

/// A list of live strays serves this many commits. It only has too many rows as they die.
const STRAYS_KEPT_COMMITS: u64 = 32;

/// Some rows that are dead or sealed in every view from the commits `from` on.
struct GoneRows {
    from: PerIndex<Commit>,
    rows: Arc<FixedBitSet>,
    /// The earliest keyword commit at which one of them was found to be a vector under a veil, or never.
    veiled_at: Commit,
}

impl GoneRows {
    fn still_holds(&self, documents: &Documents) -> bool {
        documents.last_text_under_veil() <= self.veiled_at
    }
}

/// What searches have learnt of a segment's dead and sealed rows.
#[derive(Default)]
pub struct Gone {
    rows: ArcSwapOption<GoneRows>,
    /// The strays that had not died by this commit, if those are few.
    live_strays: ArcSwapOption<(Commit, Option<Arc<[u32]>>)>,
}

impl Gone {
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

    pub fn at(&self, documents: &Documents, at: PerIndex<Commit>) -> Option<Arc<FixedBitSet>> {
        let known = self.rows.load();
        let known = known.as_deref()?;
        (at.reaches(&known.from) && known.still_holds(documents)).then(|| known.rows.clone())
    }

    /// Of two searches that add at once, one may lose its rows, and a later search will find them again.
    fn add(&self, documents: &Documents, at: PerIndex<Commit>, found: &[u32], may_return: bool) {
        let known = self.rows.load_full().filter(|known| known.still_holds(documents));
        let empty = || Arc::new(GoneRows { from: at, rows: Arc::default(), veiled_at: Commit::NEVER });
        let known = known.unwrap_or_else(empty);
        let mut rows = (*known.rows).clone();
        rows.extend(found.iter().map(|&row| row as usize));
        // Rows that were known must not put the commits forward, or searches that trail could never use the set.
        if rows.count_ones(..) >= known.rows.count_ones(..) + LEAST_KEPT {
            let veiled_at = if may_return { known.veiled_at.min(at.keyword) } else { known.veiled_at };
            self.rows.store(Some(Arc::new(GoneRows {
                from: known.from.merge(at),
                rows: Arc::new(rows),
                veiled_at,
            })));
        }
    }
}

/// The rows that pass a filter, if there is one, and are not gone.
pub struct Remaining<'a> {
    pub filter: Option<&'a dyn RowFilter>,
    pub gone: Arc<FixedBitSet>,
}

impl RowFilter for Remaining<'_> {
    fn share(&self) -> f32 {
        self.filter.map_or(1.0, RowFilter::share)
    }

    fn listing_cost(&self) -> f32 {
        self.filter.map_or(0.0, RowFilter::listing_cost)
    }

    fn list(&self, rows: Range<u32>, passing: &mut Vec<u32>) {
        let start = passing.len();
        match self.filter {
            Some(filter) => filter.list(rows, passing),
            None => passing.extend(rows),
        }
        passing.extract_if(start.., |row| self.gone.contains(*row as usize)).for_each(drop);
    }

    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        self.filter.inspect(|filter| filter.test(rows, passed));
        rows.iter().zip(passed).for_each(|(&row, passed)| *passed &= !self.gone.contains(row as usize));
    }

    fn sift(&self, first_row: u32, blocks: &mut [Block]) -> bool {
        let gone = self.gone.as_slice().get((first_row / Block::BITS) as usize..).unwrap_or_default();
        blocks.iter_mut().zip(gone).for_each(|(block, gone)| *block &= !gone);
        self.filter.is_none_or(|filter| filter.sift(first_row, blocks))
    }
}

/// By segment, the rows that one search has found to be dead or sealed.
#[derive(Default)]
pub struct Weeded(Vec<Vec<u32>>);

impl Weeded {
    pub fn note(&mut self, segment: usize, row: u32) {
        self.0.resize(self.0.len().max(segment + 1), Vec::new());
        self.0[segment].push(row);
    }

    pub fn weed(&mut self, collector: &StageCollector<'_, DenseSegment>, rows: &mut Vec<Hopeful>) {
        let (segments, table) = (collector.segments, &collector.reader.documents.table);
        let (view, pinned) = (collector.reader.view, collector.as_pinned());
        let mut kept = 0;
        for step in 0..rows.len() + 2 * AHEAD {
            let at = |behind: usize| {
                rows.get(step.wrapping_sub(behind)).map(|&it| (&segments[it.segment as usize], it))
            };
            at(0).inspect(|(segment, it)| segment.prefetch_row(it.row));
            at(AHEAD).inspect(|(segment, it)| table.prefetch(segment.ordinal(it.row)));
            let Some((segment, hopeful)) = at(2 * AHEAD) else { continue };
            let ordinal = segment.ordinal(hopeful.row);
            if segment.born(hopeful.row) > view.at.dense {
                continue;
            }
            let born =
                (segment.died(hopeful.row) > view.at.dense).then(|| table.sight(ordinal, &pinned).born);
            let Some(born) = born.filter(|born| born.dense.is_some()) else {
                self.note(hopeful.segment as usize, hopeful.row);
                continue;
            };
            let is_sealed_since = || view != pinned && table.sight(ordinal, &view).born != born;
            if !collector.has_no_use_for(&born, hopeful.at_most) || is_sealed_since() {
                rows[kept] = hopeful;
                kept += 1;
            }
        }
        rows.truncate(kept);
    }

    pub fn leave_with_segments<F: IndexFormat>(self, store: &Store, collector: &StageCollector<'_, F>) {
        let at = collector.reader.view.at;
        // The table may forget a commit that expires under a search, and a row would then seem sealed.
        let is_readable =
            |index| with_index!(store, index, |own| own.snapshot().check_readable(at[index]).is_ok());
        for (segment, rows) in collector.segments.iter().zip(self.0) {
            if rows.len() >= LEAST_KEPT && Index::ALL.into_iter().all(is_readable) {
                let is_veiled =
                    |&row: &u32| store.documents.table.unusual.veiled.contains(segment.ordinal(row));
                let may_return = F::INDEX != Index::Keyword && rows.iter().any(is_veiled);
                segment.gone.add(&store.documents, at, &rows, may_return);
            }
        }
    }
}
