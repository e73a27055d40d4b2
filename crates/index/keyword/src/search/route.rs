//! The quads of a segment that a search goes through, which are those that its filter leaves.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::plan::Plan;
use crate::postings::{QUAD_ROWS, STRETCH};

/// The furthest that anything looks ahead, in quads.
pub(super) const MOST_AHEAD: usize = 32;

/// Some of the route's quads that lie close together in one zone. Their rows are added up at once.
#[derive(Clone, Copy, Default)]
pub(super) struct Piece {
    pub first: usize,
    /// A bit for each quad from the first on.
    pub quads: u16,
}

impl Piece {
    #[inline(always)]
    pub fn count(self) -> usize {
        self.quads.count_ones() as usize
    }

    /// From its first quad to its last, with those between that the filter rules out.
    #[inline(always)]
    pub fn span(self) -> Range<usize> {
        self.first..self.first + (u16::BITS - self.quads.leading_zeros()) as usize
    }

    /// Those of its span.
    #[inline(always)]
    pub fn rows(self) -> Range<u32> {
        self.span().start as u32 * QUAD_ROWS..self.span().end as u32 * QUAD_ROWS
    }
}

#[derive(Default)]
pub(super) struct Route {
    wanted: FixedBitSet,
    /// The first `count` ascend, and copies of the last follow them.
    quads: Vec<u32>,
    count: usize,
    /// The place of the next piece's first quad.
    next: usize,
    /// The quads that no piece reaches into from before: those that begin a zone, or a sketch's full cells.
    cuts: FixedBitSet,
}

impl Route {
    /// With `listed` rows, it takes only their quads.
    pub fn begin_segment(&mut self, plan: &Plan<'_>, listed: Option<&[u32]>) {
        let quads = plan.lengths.rows().div_ceil(QUAD_ROWS) as usize;
        self.wanted.clear();
        self.wanted.grow(quads);
        self.quads.clear();
        match (listed, plan.quads) {
            (Some(rows), _) => self.wanted.extend(rows.iter().map(|row| (row / QUAD_ROWS) as usize)),
            (None, Some(wanted)) => self.wanted.union_with(wanted),
            (None, None) => {
                self.wanted.insert_range(..quads);
                self.quads.extend(0..quads as u32);
            }
        }
        if self.quads.is_empty() {
            self.quads.extend(self.wanted.ones().map(|quad| quad as u32));
        }
        (self.count, self.next) = (self.quads.len(), 0);
        self.quads.resize(self.count + 2 * MOST_AHEAD, self.quads.last().copied().unwrap_or(0));
        self.cuts.clone_from(plan.lengths.zone_starts());
        self.cuts.extend(plan.sketches.iter().filter_map(|own| own.sketch.first_full_quad()));
    }

    /// How many quads it has in all.
    pub fn count(&self) -> usize {
        self.count
    }

    #[inline(always)]
    pub fn is_over(&self) -> bool {
        self.next >= self.count
    }

    /// The quads from the next piece's first on. They go on for [`MOST_AHEAD`] past that piece.
    #[inline(always)]
    pub fn coming(&self) -> &[u32] {
        &self.quads[self.next..]
    }

    /// The next piece, which spans at most so many quads. At the end it is the last quad again.
    #[inline(always)]
    pub fn piece(&self, most_quads: usize) -> Piece {
        self.piece_at(self.next, most_quads)
    }

    #[inline(always)]
    pub fn piece_after(&self, piece: Piece) -> Piece {
        self.piece_at(self.next + piece.count(), usize::MAX)
    }

    #[inline(always)]
    fn piece_at(&self, place: usize, most_quads: usize) -> Piece {
        let first = self.quads[place] as usize;
        // No zone reaches into the next block of bits, or is longer than a stretch.
        let cuts = self.cuts.as_slice()[first / 64] >> (first % 64) & !1;
        let span = (cuts.trailing_zeros() as usize).min(STRETCH).min(most_quads);
        let bits = self.wanted.as_slice()[first / 64] >> (first % 64) & ((1 << span) - 1);
        // It ends at a gap of four quads.
        let near = bits | bits >> 1 | bits >> 2 | bits >> 3;
        Piece { first, quads: (bits & ((1 << near.trailing_ones()) - 1)) as u16 }
    }

    #[inline(always)]
    pub fn pass(&mut self, piece: Piece) {
        self.next += piece.count();
    }
}
