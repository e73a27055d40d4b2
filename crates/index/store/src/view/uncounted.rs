//! The rows that a keyword commit holds, but that don't count in its statistics.
//!
//! Those are the rows that are withheld at that commit, and those that the caller's wall hides. Scores would otherwise tell
//! their words. Which they are depends only on the commit and the wall, so replicas give the same bits, and so do holds.
//!
//! The tally counts every row. Each segment's share of these is then counted from its postings, and taken out again.

use std::{collections::VecDeque, sync::Arc};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use tidemark_core::{Commit, Commits, Index, Revision, View};
use tidemark_keyword::Subset;
use tidemark_segment::Stopped;
use tidemark_text::{Query, Statistics};

use super::{Reader, check};
use crate::{
    documents::Documents,
    formats::KeywordFormat,
    segment::Segment,
    table::{Ordinal, Table},
};

/// Enough for gateways that are a commit apart, and a hold.
const REMEMBERED_COMMITS: usize = 3;

/// One segment's uncounted rows for one wall or none, at the commits last asked about, the latest first.
#[derive(Default)]
pub struct Uncounted(Mutex<VecDeque<(Commit, Arc<Subset>)>>);

impl Uncounted {
    pub(super) fn most_bytes(rows: u32) -> usize {
        REMEMBERED_COMMITS * Subset::most_bytes(rows)
    }

    /// `hidden` gives rows without regard to whether the commit holds them.
    fn at(
        &self,
        commit: Commit,
        segment: &Segment<KeywordFormat>,
        hidden: impl FnOnce() -> Result<FixedBitSet, Stopped>,
    ) -> Result<Arc<Subset>, Stopped> {
        // The lock is held while computing, so that searches which arrive together do it once.
        let mut known = self.0.lock();
        let found = known.iter().position(|(at, _)| *at == commit).and_then(|place| known.remove(place));
        let subset = match found {
            Some((_, subset)) => subset,
            None => {
                let mut rows = hidden()?;
                if !rows.is_clear() {
                    rows.intersect_with(&segment.visible_set(commit));
                }
                let nearest = known.iter().min_by_key(|(at, _)| at.0.abs_diff(commit.0));
                let nearest = nearest.map(|(_, subset)| subset.clone()).unwrap_or_default();
                if nearest.is(&rows) {
                    nearest
                } else {
                    Arc::new(nearest.changed_to(&segment.format.text, rows))
                }
            }
        };
        known.truncate(REMEMBERED_COMMITS - 1);
        known.push_front((commit, subset.clone()));
        Ok(subset)
    }
}

/// What searches have learnt of one segment's withheld rows.
#[derive(Default)]
pub struct WithheldRows {
    /// Dead ones too, at the newest commit that has been asked about. It has no bits if there is none.
    newest: Mutex<Option<(Commit, FixedBitSet)>>,
    uncounted: Uncounted,
}

impl Segment<KeywordFormat> {
    /// The first call looks at every row. Later ones look only at the documents that were doubted or released meanwhile.
    fn withheld_rows(&self, commit: Commit, documents: &Documents) -> FixedBitSet {
        if documents.doubt_log.is_empty() {
            return FixedBitSet::new();
        }
        let mut newest = self.format.withheld.newest.lock();
        let since = |(known, rows): &(_, FixedBitSet)| {
            Some((rows.clone(), documents.doubt_log.between(*known, commit)?))
        };
        let (mut rows, ordinals) = newest.as_ref().and_then(since).unwrap_or_else(|| {
            let all = (0..self.rows()).map(|row| self.ordinal(row));
            (FixedBitSet::new(), all.filter(|&it| documents.table.unusual.doubted.contains(it)).collect())
        });
        ordinals
            .into_iter()
            .for_each(|ordinal| self.mark_withheld(ordinal, commit, &documents.table, &mut rows));
        if newest.as_ref().is_none_or(|(known, _)| *known < commit) {
            *newest = Some((commit, rows.clone()));
        }
        rows
    }

    /// Sets or clears the bits of one document's rows.
    fn mark_withheld(&self, ordinal: Ordinal, commit: Commit, table: &Table, rows: &mut FixedBitSet) {
        let (document, at) = (table.lock(ordinal), Commits::from_fn(|_| commit));
        let (doubted, span) = (document.doubted(&View { at, seals: at }), self.span());
        let versions = document.versions_above(Index::Keyword, Revision(0));
        for version in versions.filter(|it| (span.first..=span.last).contains(&it.born())) {
            if let Some(row) = self.find(ordinal, version.born()) {
                rows.grow(self.rows() as usize);
                rows.set(row as usize, version.revision() <= doubted);
            }
        }
    }
}

impl Reader<'_> {
    /// Takes the uncounted rows out of the statistics of all that the view's keyword commit holds.
    pub fn discount(
        &self,
        statistics: &mut Statistics,
        query: &Query,
        stop: &dyn Fn() -> bool,
    ) -> Result<(), Stopped> {
        let commit = self.view.at.keyword;
        if self.screen.is_none() && self.documents.doubt_log.is_empty() {
            return Ok(());
        }
        let mut subsets = Vec::new();
        for (place, segment) in self.begun_keyword_segments().iter().enumerate() {
            let walled = self.screen.as_ref().and_then(|screen| screen.of_segment(place));
            let uncounted = walled.map_or(&segment.format.withheld.uncounted, |it| &it.uncounted);
            let subset = uncounted.at(commit, segment, || {
                check(stop)?;
                let mut rows = segment.withheld_rows(commit, self.documents);
                walled.inspect(|it| rows.union_with(&it.rows));
                Ok(rows)
            })?;
            subsets.push((subset, &segment.format.text));
        }
        Subset::subtract(&subsets, statistics, query, &mut || check(stop))
    }
}
