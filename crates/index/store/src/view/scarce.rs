//! Searching while one index holds next to nothing, as when its writers have not begun.
//!
//! Too few documents are then eligible for a threshold to form, and a stage would test every row. So it runs
//! twice. The first pass scores only the *rare* documents, which are listed beforehand: the eligible ones, and
//! those lacking from an index that lacks few. The second is for all the others, which can only be left out.
//! There are plenty of them, so the lists of those left out fill up, and give it a threshold. Throughout, an index lacks
//! a document if its version does not meet the search's [`Needs`].
//!
//! An approximate pass that stopped by the documents left out would miss other ones in each partitioning. So the dense stage takes
//! the many first, by an exact scan, and then makes its usual pass over the best of them and the rare ones. Either way, the lists
//! are those of a single pass.

use std::{collections::BTreeSet, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Index, PerIndex, Timestamp};
use tidemark_segment::Stopped;

use super::{Pinned, Reader, check, needs::Needs};
use crate::{
    formats::IndexFormat,
    gaps::NO_MORE,
    segment::{self, Segment},
    store::with_index,
    table::{Lack, Ordinal},
};

/// A stage whose own index holds no more than this many times the limit does as well in one pass.
const PLENTY: usize = 4;
/// About a millisecond of work.
const DOCUMENTS_BETWEEN_CHECKS: usize = 1 << 12;

/// Which documents a pass of a stage collects. Each names the indexes that lack plenty.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    All,
    Rare(PerIndex<bool>),
    Plentiful(PerIndex<bool>),
}

impl Kind {
    /// `born` says which indexes have the document.
    #[inline]
    pub fn takes(self, born: &PerIndex<Option<Commit>>) -> bool {
        let is_rare = |lacks_plenty: PerIndex<bool>| {
            let mut lacking = Index::ALL.into_iter().filter(|&index| born[index].is_none()).peekable();
            lacking.peek().is_none() || lacking.any(|index| !lacks_plenty[index])
        };
        match self {
            Self::All => true,
            Self::Rare(lacks_plenty) => is_rare(lacks_plenty),
            Self::Plentiful(lacks_plenty) => !is_rare(lacks_plenty),
        }
    }
}

pub(super) struct Scarcity {
    pub lacks_plenty: PerIndex<bool>,
    /// The indexes whose stages take two passes.
    pub is_large: PerIndex<bool>,
    /// Includes every rare document.
    rare: Vec<Ordinal>,
}

fn sum_up_to(enough: usize, mut counts: impl Iterator<Item = usize>) -> usize {
    counts.try_fold(0, |sum, count| Some(sum + count).filter(|&sum| sum < enough)).unwrap_or(enough)
}

impl<F> Pinned<F> {
    /// The segments that end by the pinned commit. The index holds there every row of theirs that is still alive.
    fn ended(&self) -> impl Iterator<Item = &Segment<F>> {
        let segments = self.snapshot.segments.iter().map(|segment| &**segment);
        segments.take_while(|segment| segment.span().last <= self.stamp.commit)
    }

    /// The documents that the index holds, or `enough` if it holds more.
    fn count_up_to(&self, enough: usize) -> usize {
        let (segments, commit) = (&self.snapshot.segments, self.stamp.commit);
        // Nearly always this settles it.
        if sum_up_to(enough, self.ended().map(Segment::live_rows)) == enough {
            return enough;
        }
        let begun = segments.iter().take_while(|segment| segment.span().first <= commit);
        sum_up_to(enough, begun.map(|segment| segment.visible_set(commit).count_ones(..)))
    }

    fn ordinals(&self) -> Vec<Ordinal> {
        let visible = |segment: &Arc<Segment<F>>| -> Vec<_> {
            segment.visible_rows(self.stamp.commit).map(|row| segment.ordinal(row)).collect()
        };
        self.snapshot.segments.iter().flat_map(visible).collect()
    }
}

impl Reader<'_> {
    /// Nothing, unless one index holds at most `few` documents and another far more.
    pub(super) fn scarcity(
        &self,
        few: usize,
        needs: Needs,
        stop: &dyn Fn() -> bool,
    ) -> Result<Option<Scarcity>, Stopped> {
        let enough = PLENTY * few + 1;
        let rows = |index| -> usize {
            with_index!(self, index, |pinned| pinned
                .snapshot
                .segments
                .iter()
                .map(|s| s.rows() as usize)
                .sum())
        };
        if rows(Index::Keyword).max(rows(Index::Dense)) < enough {
            return Ok(None);
        }
        let real_tokens = || self.token.held_rows(false);
        let counts = PerIndex::from_fn(|index| match index {
            Index::Token if needs.real_tokens => {
                let surely = sum_up_to(enough, self.token.ended().map(Segment::least_live_real_rows));
                let counts = real_tokens().map(|(_, rows)| rows.count_ones(..));
                if surely == enough { enough } else { sum_up_to(enough, counts) }
            }
            _ => with_index!(self, index, |pinned| pinned.count_up_to(enough)),
        });
        let smallest = Index::ALL.into_iter().min_by_key(|&index| counts[index]).unwrap_or(Index::Keyword);
        if counts[smallest] > few || counts.keyword.max(counts.dense) < enough {
            return Ok(None);
        }
        let mut rare = match smallest {
            Index::Token if needs.real_tokens => real_tokens()
                .flat_map(|(segment, rows)| rows.into_ones().map(|row| segment.ordinal(row as u32)))
                .collect(),
            _ => with_index!(self, smallest, |pinned| pinned.ordinals()),
        };
        let lacks_plenty = PerIndex::try_from_fn(|index| {
            let lacked = (counts[index] + few >= enough).then(|| self.lacked_by(index, few, needs, stop));
            Ok(lacked.transpose()?.flatten().map(|lacked| rare.extend(lacked)).is_none())
        })?;
        Ok(Some(Scarcity { lacks_plenty, is_large: counts.map(|&count| count == enough), rare }))
    }

    /// The documents that another index has and this one lacks, unless there are more than `most`.
    fn lacked_by(
        &self,
        index: Index,
        most: usize,
        needs: Needs,
        stop: &dyn Fn() -> bool,
    ) -> Result<Option<BTreeSet<Ordinal>>, Stopped> {
        let mut lacked = BTreeSet::new();
        let mut are_too_many = |ordinal| {
            let document = self.documents.table.sight(ordinal, &self.view);
            if document.born.values().any(Option::is_some)
                && self.usable(ordinal, &document, &self.view, needs)[index].is_none()
            {
                lacked.insert(ordinal);
            }
            lacked.len() > most
        };
        for (count, ordinal) in (1_usize..).zip(self.maybe_unusable(index, needs)) {
            if count.is_multiple_of(DOCUMENTS_BETWEEN_CHECKS) {
                check(stop)?;
            }
            if are_too_many(ordinal) {
                return Ok(None);
            }
        }
        let missing = self.missing_from(index, Lack::AnyRevision, stop);
        self.documents
            .gaps
            .visit(&missing, Timestamp(0), |_, ordinal| are_too_many(ordinal).then_some(NO_MORE))?;
        Ok((lacked.len() <= most).then_some(lacked))
    }
}

impl Scarcity {
    /// For each segment, the rows of the rare documents and of these others.
    pub(super) fn rare_rows<F: IndexFormat>(
        &self,
        reader: &Reader<'_>,
        segments: &[Arc<Segment<F>>],
        others: &[Ordinal],
    ) -> Vec<FixedBitSet> {
        let (table, at) = (&reader.documents.table, reader.view.at[F::INDEX]);
        let held = |&ordinal: &Ordinal| Some((ordinal, table.born_at(ordinal, F::INDEX, at)?));
        let versions: Vec<_> = self.rare.iter().chain(others).filter_map(held).collect();
        let mut rows: Vec<_> =
            segments.iter().map(|segment| FixedBitSet::with_capacity(segment.rows() as usize)).collect();
        for location in segment::locate_all(segments, &versions).into_iter().flatten() {
            rows[location.segment].insert(location.row as usize);
        }
        rows
    }
}
