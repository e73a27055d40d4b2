//! Which documents a stage may collect.
//!
//! A stage runs once for each [`Pass`], and asks it about each row that scores well. Seals, walls, lag and a search's
//! [`Needs`] are all decided here. There is one pass, unless an index holds next to nothing (see `scarce`).

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, DocKey, Index, PerIndex, View};
use tidemark_requests::Gather;
use tidemark_segment::Stopped;

use super::{
    Reader,
    needs::Needs,
    scarce::{Kind, Scarcity},
};
use crate::{
    formats::IndexFormat,
    segment::Segment,
    table::{Ordinal, Sighting},
};

/// What both stages of one search share.
pub struct Eligibility<'a> {
    reader: &'a Reader<'a>,
    needs: Needs,
    scarcity: Option<Scarcity>,
}

impl<'a> Eligibility<'a> {
    pub fn new(reader: &'a Reader<'a>, request: &Gather, stop: &dyn Fn() -> bool) -> Result<Self, Stopped> {
        let needs = reader.needs(request);
        let scarcity = reader.scarcity(reader.store.config.scarce_documents, needs, stop)?;
        Ok(Self { reader, needs, scarcity })
    }

    /// Calls `search` for each pass of a stage that is exact, and has no conditions.
    pub fn each_pass<F: IndexFormat>(
        &self,
        segments: &'a [Arc<Segment<F>>],
        mut search: impl FnMut(&mut Pass<'a, F>) -> Result<(), Stopped>,
    ) -> Result<(), Stopped> {
        let Some(scarcity) = self.scarcity_for(F::INDEX) else {
            return self.run(segments, false, Kind::All, None, search);
        };
        let rare = scarcity.rare_rows(self.reader, segments, &[]);
        self.run(segments, false, Kind::Rare(scarcity.lacks_plenty), Some(rare), &mut search)?;
        self.plentiful_pass(segments, false, search)
    }

    /// If an index holds next to nothing, calls `search` for the many documents that can only be left out.
    ///
    /// `has_conditions` says that the stage tests documents by their keyword rows. One that has no such row is then
    /// not even left out, because nobody can say that it would have passed.
    pub fn plentiful_pass<F: IndexFormat>(
        &self,
        segments: &'a [Arc<Segment<F>>],
        has_conditions: bool,
        search: impl FnOnce(&mut Pass<'a, F>) -> Result<(), Stopped>,
    ) -> Result<(), Stopped> {
        let Some(scarcity) = self.scarcity_for(F::INDEX) else { return Ok(()) };
        self.run(segments, has_conditions, Kind::Plentiful(scarcity.lacks_plenty), None, search)
    }

    /// Calls `search` for every document that can matter, given the best that [`Self::plentiful_pass`] has found.
    pub fn whole_pass<F: IndexFormat>(
        &self,
        segments: &'a [Arc<Segment<F>>],
        has_conditions: bool,
        best_plentiful: &[Ordinal],
        search: impl FnOnce(&mut Pass<'a, F>) -> Result<(), Stopped>,
    ) -> Result<(), Stopped> {
        let rows = self.scarcity_for(F::INDEX).map(|it| it.rare_rows(self.reader, segments, best_plentiful));
        self.run(segments, has_conditions, Kind::All, rows, search)
    }

    fn scarcity_for(&self, index: Index) -> Option<&Scarcity> {
        self.scarcity.as_ref().filter(|it| it.is_large[index])
    }

    fn run<F: IndexFormat>(
        &self,
        segments: &'a [Arc<Segment<F>>],
        has_conditions: bool,
        kind: Kind,
        rows: Option<Vec<FixedBitSet>>,
        search: impl FnOnce(&mut Pass<'a, F>) -> Result<(), Stopped>,
    ) -> Result<(), Stopped> {
        let Self { reader, needs, .. } = *self;
        let mut pass = Pass { reader, segments, needs, has_conditions, kind, rows, weeded: Vec::new() };
        let outcome = search(&mut pass);
        // What a search has weeded is of use to others even if it is stopped.
        pass.leave_weeded_with_segments();
        outcome
    }
}

/// What a pass makes of a document whose row is visible.
pub enum Verdict {
    /// The stage's own version is sealed.
    Sealed,
    /// It is for another pass, is behind the caller's wall or not vouched for, or has no keyword row to test.
    Passed,
    Taken(Taken),
}

/// A document that is eligible, or would be had the other indexes received it.
#[derive(Clone, Copy)]
pub struct Taken {
    pub key: DocKey,
    pub ordinal: Ordinal,
    /// The birth of the unsealed version in each pinned index, if it meets the search's [`Needs`].
    pub born: PerIndex<Option<Commit>>,
}

impl Taken {
    #[inline]
    pub fn is_eligible(&self) -> bool {
        self.born.values().all(Option::is_some)
    }
}

/// One run of a stage over its index's segments.
pub struct Pass<'a, F> {
    pub reader: &'a Reader<'a>,
    pub segments: &'a [Arc<Segment<F>>],
    needs: Needs,
    has_conditions: bool,
    kind: Kind,
    rows: Option<Vec<FixedBitSet>>,
    /// By segment, the rows that this pass has found to be dead or sealed.
    pub(super) weeded: Vec<Vec<u32>>,
}

impl<F: IndexFormat> Pass<'_, F> {
    /// Whether the search itself has a filter or required words. A wall is neither, even if it has joined the filter.
    pub fn has_conditions(&self) -> bool {
        self.has_conditions
    }

    /// By segment, the only rows that the pass can take, if they are few.
    pub fn rows(&self) -> Option<&[FixedBitSet]> {
        self.rows.as_deref()
    }

    /// If the pass takes only documents that are left out: the indexes that lack plenty of them.
    pub fn fills_left_out(&self) -> Option<PerIndex<bool>> {
        match self.kind {
            Kind::Plentiful(lacks_plenty) => Some(lacks_plenty),
            Kind::All | Kind::Rare(_) => None,
        }
    }

    /// The row's document, if the index holds the row at the view.
    #[inline]
    pub fn visible(&self, segment: usize, row: u32) -> Option<Ordinal> {
        let segment = &self.segments[segment];
        segment.is_visible(row, self.reader.view.at[F::INDEX]).then(|| segment.ordinal(row))
    }

    /// Asks for what [`Self::judge`] reads.
    #[inline]
    pub fn prefetch(&self, ordinal: Ordinal) {
        self.reader.documents.table.prefetch(ordinal);
    }

    /// Takes a document that the stage's index holds at the view.
    #[inline]
    pub fn judge(&self, ordinal: Ordinal) -> Verdict {
        self.judge_at(ordinal, &self.reader.view)
    }

    #[inline]
    fn judge_at(&self, ordinal: Ordinal, view: &View) -> Verdict {
        let document @ Sighting { key, .. } = self.reader.documents.table.sight(ordinal, view);
        if document.born[F::INDEX].is_none() {
            return Verdict::Sealed;
        }
        let born = self.reader.usable(ordinal, &document, view, self.needs);
        // Behind a wall, not even the score of vectors that are not vouched for may count.
        if self.kind.takes(&born)
            && (born[F::INDEX].is_some() || self.reader.screen.is_none())
            && (!self.has_conditions || document.born.keyword.is_some())
            && !self.reader.is_walled(ordinal, document.born.keyword)
        {
            Verdict::Taken(Taken { key, ordinal, born })
        } else {
            Verdict::Passed
        }
    }

    /// Whether a document that the index holds is what this pass is after, but for seals after the pinned commits.
    /// An approximate search steers by these, so that a later seal takes hits away and never changes the others.
    pub fn counts(&self, ordinal: Ordinal) -> bool {
        let Verdict::Taken(taken) = self.judge_at(ordinal, &self.reader.as_pinned()) else { return false };
        taken.is_eligible()
    }

    /// Whether a seal after the pinned commits has touched the document.
    pub fn is_sealed_since(&self, ordinal: Ordinal) -> bool {
        let pinned = self.reader.as_pinned();
        let born = |view| self.reader.documents.table.sight(ordinal, view).born;
        self.reader.view != pinned && born(&self.reader.view) != born(&pinned)
    }

    /// Whether a version in this index may not do for the search, even if every index has the same revision.
    pub(super) fn may_refuse(&self, index: Index) -> bool {
        self.needs.doubted[index] || index == Index::Token && self.needs.real_tokens
    }

    /// Whether a document with these unsealed versions can only be left out, and only by indexes that are past reporting it.
    pub(super) fn is_surely_unreported(
        &self,
        born: &PerIndex<Option<Commit>>,
        is_past: impl Fn(Index) -> bool,
    ) -> bool {
        let mut lacking = Index::ALL.into_iter().filter(|&index| born[index].is_none()).peekable();
        matches!(self.kind, Kind::All)
            && !self.needs.same_revision
            && (!self.needs.real_tokens || is_past(Index::Token))
            && lacking.peek().is_some()
            && lacking.all(is_past)
    }
}
