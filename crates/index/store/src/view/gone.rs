//! Passing quickly over many rows that score well and are not eligible.
//!
//! Such rows never raise a search's threshold, so each must be looked at. They come in crowds: near-duplicates that
//! another index has yet to receive, or a docket that was sealed at once. A dense search that meets a crowd weeds its
//! rows in bulk. Those that are dead or sealed stay so, and either stage leaves them with the segment for later searches to skip.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use fixedbitset::{Block, FixedBitSet};
use tidemark_core::{Commit, Index, PerIndex};
use tidemark_segment::RowFilter;
use tidemark_vector::{DenseSegment, Hopeful, RowId};

use super::{Pass, Reader};
use crate::{
    formats::IndexFormat,
    segment::{Finds, Gone, Segment, Span},
    store::with_index,
    table::{LackingAt, Ordinal},
};

/// Each row's life, and then its document, is asked for this many rows early.
const AHEAD: usize = 32;

/// The rows that pass a filter, if there is one, and are not gone.
pub struct Remaining<'a> {
    pub filter: Option<&'a dyn RowFilter>,
    pub gone: Arc<FixedBitSet>,
}

impl RowFilter for Remaining<'_> {
    fn share(&self) -> f32 {
        self.filter.map_or(1.0, RowFilter::share)
    }

    fn groups(&self) -> Option<&FixedBitSet> {
        self.filter?.groups()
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

/// Dense rows that are sealed though their own index still holds them, so that the table of cells has their entries. This tells
/// them by what an entry says, which is far quicker than finding its row.
pub struct SealedEntries {
    /// The commits of each segment that has any, and the documents whose rows there are gone.
    segments: Vec<(RangeInclusive<u64>, Arc<FixedBitSet>)>,
}

impl SealedEntries {
    /// Nothing, if searches have found none.
    pub fn of(reader: &Reader<'_>) -> Option<Self> {
        let last_release = reader.documents.last_release();
        let segments = Vec::from_iter(reader.dense.snapshot.segments.iter().filter_map(|segment| {
            let Span { first, last } = segment.span();
            Some((first.0..=last.0, segment.gone.documents_at(reader.view.at, last_release)?))
        }));
        (!segments.is_empty()).then_some(Self { segments })
    }

    #[inline]
    pub fn contains(&self, id: RowId) -> bool {
        let own = self.segments.iter().find(|(commits, _)| commits.contains(&id.born));
        own.is_some_and(|(_, documents)| documents.contains(id.document as usize))
    }
}

impl Reader<'_> {
    /// Some of a segment's rows that are dead or sealed at the pinned commits.
    pub fn gone_rows<F>(&self, segment: &Segment<F>) -> Option<Arc<FixedBitSet>> {
        segment.gone.at(self.view.at, self.documents.last_release())
    }
}

impl<F: IndexFormat> Pass<'_, F> {
    pub fn rows_to_skip(&self, segment: usize) -> Option<Arc<FixedBitSet>> {
        self.reader.gone_rows(&self.segments[segment])
    }

    /// The documents that are known to be missing from some indexes, and whose place in the lists of those left out
    /// depends on nothing else.
    pub fn known_lacking(&self) -> impl Iterator<Item = LackingAt<'_>> {
        let sets = self.reader.documents.table.unusual.lacking.at(self.reader.view.at);
        let others = || Index::ALL.into_iter().filter(|&index| index != F::INDEX);
        sets.filter(move |set| {
            !set.lacks[F::INDEX] && others().all(|it| set.lacks[it] || !self.may_refuse(it))
        })
    }

    /// Takes a row that the index does not hold at the view, and notes it if it has died.
    #[inline]
    pub fn note_invisible(&mut self, segment: usize, row: u32) {
        if self.segments[segment].born(row) <= self.reader.view.at[F::INDEX] {
            self.note_gone(segment, row);
        }
    }

    /// Takes a visible row that is sealed, and notes it if it was so at the pinned commits.
    pub fn note_sealed(&mut self, segment: usize, row: u32) {
        if self.born_as_pinned(self.segments[segment].ordinal(row))[F::INDEX].is_none() {
            self.note_gone(segment, row);
        }
    }

    fn born_as_pinned(&self, ordinal: Ordinal) -> PerIndex<Option<Commit>> {
        self.reader.documents.table.sight(ordinal, &self.reader.as_pinned()).born
    }

    fn note_gone(&mut self, segment: usize, row: u32) {
        self.weeded.resize(self.weeded.len().max(segment + 1), Vec::new());
        self.weeded[segment].push(row);
    }

    pub(super) fn leave_weeded_with_segments(self) {
        let documents = self.reader.documents;
        let at = self.reader.view.at;
        // The table may forget a commit that expires under a search, and a row would then seem sealed.
        let is_readable = |index| {
            with_index!(self.reader.store, index, |own| own.snapshot().check_readable(at[index]).is_ok())
        };
        for (segment, mut rows) in self.segments.iter().zip(self.weeded) {
            let is_doubted = |&row: &u32| documents.table.unusual.doubted.contains(segment.ordinal(row));
            // Any search meets a few dead rows, and merges see to those. Withheld ones stay, and are dearer to judge.
            if rows.len() < Gone::LEAST_KEPT {
                rows.retain(|row| documents.table.unusual.withheld.count() > 0 && is_doubted(row));
            }
            if rows.is_empty() || !Index::ALL.into_iter().all(is_readable) {
                continue;
            }
            // A row that is still alive is its document's last in a segment that has ended.
            let has_ended = F::INDEX == Index::Dense && segment.span().last <= at.dense;
            let sealed = rows.iter().filter(|&&row| has_ended && segment.is_visible(row, at.dense));
            let found = Finds {
                from: at,
                documents: sealed.map(|&row| segment.ordinal(row)).collect(),
                doubted_at: if rows.iter().any(is_doubted) { at.keyword } else { Commit::NEVER },
                rows,
            };
            segment.gone.add(found, documents.last_release());
        }
    }
}

impl Pass<'_, DenseSegment> {
    /// Includes those of a segment's strays that the view holds, if they are few.
    pub fn live_strays(&self, segment: usize, strays: Range<u32>) -> Option<Arc<[u32]>> {
        let segment = &self.segments[segment];
        let at = self.reader.view.at.dense;
        segment.gone.live_strays(at, || segment.few_visible(strays, at))
    }

    /// Drops the rows that are dead or sealed, and those that can only be left out and would not be reported.
    /// `is_unreported` says whether a document that an index lacks, with no more than this score, is past reporting.
    pub fn weed(&mut self, rows: &mut Vec<Hopeful>, is_unreported: impl Fn(Index, f32) -> bool) {
        let segments = self.segments;
        let table = &self.reader.documents.table;
        let commit = self.reader.view.at.dense;
        let mut kept = 0;
        for step in 0..rows.len() + 2 * AHEAD {
            let at = |behind: usize| {
                rows.get(step.wrapping_sub(behind)).map(|&it| (&segments[it.segment as usize], it))
            };
            if let Some((segment, hopeful)) = at(0) {
                segment.prefetch_row(hopeful.row);
            }
            if let Some((segment, hopeful)) = at(AHEAD) {
                table.prefetch(segment.ordinal(hopeful.row));
            }
            let Some((segment, hopeful)) = at(2 * AHEAD) else { continue };
            let ordinal = segment.ordinal(hopeful.row);
            if segment.born(hopeful.row) > commit {
                continue;
            }
            let born = (segment.died(hopeful.row) > commit).then(|| self.born_as_pinned(ordinal));
            let Some(born) = born.filter(|born| born.dense.is_some()) else {
                self.note_gone(hopeful.segment as usize, hopeful.row);
                continue;
            };
            if born.values().any(Option::is_none) {
                table.note_if_lacking(ordinal);
            }
            let is_useless = self.is_surely_unreported(&born, |index| is_unreported(index, hopeful.at_most));
            if !is_useless || self.is_sealed_since(ordinal) {
                rows[kept] = hopeful;
                kept += 1;
            }
        }
        rows.truncate(kept);
    }
}
