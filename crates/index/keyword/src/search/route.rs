//! The quads of a segment that a search goes through, which are those that its filter leaves.

use std::{iter, ops::Range};

use fixedbitset::FixedBitSet;

use super::{kernels::Kernels, plan::Plan};
use crate::{
    encoding::ones,
    postings::{PEAKS_AT_ONCE, QUAD_ROWS},
};

/// The most quads in a piece. A byte for each of their rows fits the first-level cache.
pub(super) const SLOTS: usize = 16;
/// Stands for no slot, or for the quad of a slot that has none. A byte shuffle gives 0 for it.
pub(super) const NOWHERE: u8 = 0x80;
/// The most quads from a piece's first to its last. Rows counted from its first fit 16 bits, with a quad to spare.
const MOST_SPAN: usize = PEAKS_AT_ONCE - 1;
/// The furthest that anything looks ahead, in quads.
pub(super) const MOST_AHEAD: usize = 32;

/// Some of the route's quads in one zone, whose rows are added up at once. They take one *slot* after another, and a
/// row's *offset* is its place among the rows of those.
#[derive(Clone, Copy, Default)]
pub(super) struct Piece {
    pub first: usize,
    /// A bit for each quad from the first on.
    quads: u64,
}

impl Piece {
    #[inline(always)]
    pub fn count(self) -> usize {
        self.quads.count_ones() as usize
    }

    /// A bit for each slot that it fills.
    #[inline(always)]
    pub fn filled(self) -> u16 {
        ((1_u32 << self.count()) - 1) as u16
    }

    #[inline(always)]
    pub fn has_gaps(self) -> bool {
        self.quads & (self.quads + 1) != 0
    }

    /// From its first row to its last, with those in its gaps.
    #[inline(always)]
    pub fn rows(self) -> Range<u32> {
        self.first as u32 * QUAD_ROWS
            ..(self.first as u32 + u64::BITS - self.quads.leading_zeros()) * QUAD_ROWS
    }

    /// The rows between its gaps.
    #[inline(always)]
    pub fn runs(self) -> impl Iterator<Item = Range<u32>> {
        let row = move |quad| (self.first as u32 + quad) * QUAD_ROWS;
        let mut edges = ones(self.quads ^ self.quads << 1).map(row);
        iter::from_fn(move || Some(edges.next()?..edges.next()?))
    }

    /// The row must be one of its own.
    #[inline(always)]
    pub fn offset_of(self, row: u32) -> u16 {
        let slot = (self.quads & ((1 << ((row / QUAD_ROWS) as usize - self.first)) - 1)).count_ones();
        (slot * QUAD_ROWS + row % QUAD_ROWS) as u16
    }

    /// Each slot's quad, counted from the first.
    #[inline(always)]
    pub fn quads(self, kernels: impl Kernels) -> [u8; SLOTS] {
        kernels.places(self.quads)
    }

    /// Each quad's slot, from the first on.
    #[inline(always)]
    pub fn slots(self, kernels: impl Kernels) -> [u8; PEAKS_AT_ONCE] {
        kernels.ranks(self.quads)
    }
}

#[derive(Default)]
pub(super) struct Route {
    /// Both go on for a block past the segment's end.
    wanted: FixedBitSet,
    /// The quads that no piece reaches into from before: those that begin a zone, or another kind of a sketch's cells.
    cuts: FixedBitSet,
    /// The first `count` ascend, and copies of the last follow them.
    quads: Vec<u32>,
    count: usize,
    /// The place of the next piece's first quad.
    next: usize,
}

impl Route {
    /// With `listed` rows, it takes only their quads.
    pub fn begin_segment(&mut self, plan: &Plan<'_>, listed: Option<&[u32]>) {
        let quads = plan.lengths.rows().div_ceil(QUAD_ROWS) as usize;
        self.wanted.clear();
        self.wanted.grow(quads + 64);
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
        self.quads.resize(self.count + SLOTS + MOST_AHEAD, self.quads.last().copied().unwrap_or(0));
        self.cuts.clear();
        self.cuts.grow(quads + 64);
        self.cuts.union_with(plan.lengths.zone_starts());
        self.cuts
            .extend(plan.sketches.iter().flat_map(|own| own.sketch.changes()).filter(|&quad| quad < quads));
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

    /// The next piece, which has at most so many quads.
    #[inline(always)]
    pub fn piece(&self, most_quads: usize) -> Piece {
        let (coming, first) = (self.coming(), self.coming()[0] as usize);
        let from_first = |set: &FixedBitSet| {
            let &[low, high] = set.as_slice()[first / 64..].first_chunk().expect("it goes on");
            ((low as u128 | (high as u128) << 64) >> (first % 64)) as u64
        };
        let last = coming[most_quads.min(SLOTS) - 1] as usize;
        let span = (last + 1 - first).min((from_first(&self.cuts) & !1).trailing_zeros() as usize);
        let quads = from_first(&self.wanted) & ((1 << span.min(MOST_SPAN)) - 1);
        // It ends at a gap of 16 quads, in which a sparse list may have whole blocks.
        let near = [1, 2, 4, 8_u32].into_iter().fold(quads, |near, shift| near | near >> shift);
        Piece { first, quads: quads & ((1 << near.trailing_ones()) - 1) }
    }

    #[inline(always)]
    pub fn pass(&mut self, piece: Piece) {
        self.next += piece.count();
    }
}
