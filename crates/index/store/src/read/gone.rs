//! Passing quickly over many dense rows that score well and are not eligible.
//!
//! Such rows never raise a search's threshold, so each must be looked at. They come in crowds: near-duplicates that
//! another index has yet to receive, or a docket that was sealed at once. A search that meets a crowd weeds its rows
//! in bulk. Those that are dead or sealed stay so, and it leaves them with the segment for later searches to skip.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Index, PerIndex};
use tidemark_vector::{DenseSegment, Hopeful};

use super::collector::StageCollector;
use crate::{Store, store::with_index};

/// Fewer rows of a segment than this are not worth a new copy of its set.
const LEAST_KEPT: usize = 256;
/// Each row's life, and then its document, is asked for this many rows early.
const AHEAD: usize = 32;

/// Some rows of a segment that are dead or sealed in every view from certain commits on.
#[derive(Default)]
pub struct Gone(ArcSwapOption<(PerIndex<Commit>, Arc<FixedBitSet>)>);

impl Gone {
    pub fn at(&self, at: PerIndex<Commit>) -> Option<Arc<FixedBitSet>> {
        let known = self.0.load();
        let (from, rows) = known.as_deref()?;
        Index::ALL.into_iter().all(|index| from[index] <= at[index]).then(|| rows.clone())
    }

    /// Of two searches that add at once, one may lose its rows, and a later search will find them again.
    fn add(&self, at: PerIndex<Commit>, found: &[u32]) {
        let known = self.0.load_full();
        let (from, mut rows) = known.map_or((at, FixedBitSet::new()), |known| (known.0, (*known.1).clone()));
        let before = rows.count_ones(..);
        rows.extend(found.iter().map(|&row| row as usize));
        // Rows that were known must not put the commits forward, or searches that trail could never use the set.
        if rows.count_ones(..) >= before + LEAST_KEPT {
            let from = PerIndex::from_fn(|index| from[index].max(at[index]));
            self.0.store(Some(Arc::new((from, Arc::new(rows)))));
        }
    }
}

/// By segment, the rows that one search has found to be dead or sealed.
#[derive(Default)]
pub struct Weeded(Vec<Vec<u32>>);

impl Weeded {
    pub fn weed(&mut self, collector: &StageCollector<'_, DenseSegment>, rows: &mut Vec<Hopeful>) {
        let (segments, table) = (collector.segments, &collector.reader.documents.table);
        let (view, pinned) = (collector.reader.view, collector.as_pinned());
        self.0.resize(segments.len(), Vec::new());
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
                self.0[hopeful.segment as usize].push(hopeful.row);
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

    pub fn leave_with_segments(self, store: &Store, collector: &StageCollector<'_, DenseSegment>) {
        let at = collector.reader.view.at;
        // The table may forget a commit that expires under a search, and a row would then seem sealed.
        let is_readable =
            |index| with_index!(store, index, |own| own.snapshot().check_readable(at[index]).is_ok());
        for (segment, rows) in collector.segments.iter().zip(self.0) {
            if rows.len() >= LEAST_KEPT && Index::ALL.into_iter().all(is_readable) {
                segment.gone.add(at, &rows);
            }
        }
    }
}
