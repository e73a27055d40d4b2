//! The pieces of a segment that are searched under one threshold, and the bounds on what a list adds to their rows.
//!
//! A bound is a byte, rounded up, on a scale where the threshold is 255. Sums saturate there.

use std::array;

use tidemark_segment::GROUP_ROWS;

use super::{
    kernels::Kernels,
    plan::{Plan, Sketched},
    route::{Piece, SLOTS},
};
use crate::{
    bm25::{self, Damping},
    postings::{CLASS_TFS, QUAD_ROWS, Sketch},
};

/// Each window costs some waits for memory, so they are as large as the second-level cache allows.
const MOST_PIECES: usize = 64;
const MOST_QUADS: usize = MOST_PIECES * SLOTS;
const _: () = assert!(GROUP_ROWS == QUAD_ROWS);

/// With no threshold yet, any posting reaches 255 at this scale, and none overflows.
const MAX_SCALE: f32 = 1e30;
/// What a sum of peaks and the threshold are widened by. Adding 1,024 peaks and taking them off again may be off by half that.
const MARGIN: f32 = 2.5e-4;

/// Windows may grow while they yield fewer finalists than this, and shrink at four times as many.
const FINALISTS: usize = 16;
/// The same, if those did not raise the threshold: they tie, or lack a phrase, and a smaller window won't help.
const VAIN_FINALISTS: usize = 1024;

/// What a posting adds to its row's sum, by four bits that stand for its tf.
pub(super) type Table = [u8; 16];
/// The most that a posting of each class scores in a zone, for a weight of 1.
pub(super) type Shares = [f32; 16];

/// The most that some sketches add to the score of a row, in each slot of a piece.
#[derive(Clone, Copy, Default)]
pub(super) struct Rest(pub [f32; SLOTS]);

pub(super) struct Window {
    /// From scores to bounds, and back.
    scale: f32,
    unit: f32,
    /// Its `count` pieces so far, and then the current one.
    pieces: [Piece; MOST_PIECES],
    /// The first rows of those so far, and then `u32::MAX`.
    firsts: [u32; MOST_PIECES],
    shares: [Shares; MOST_PIECES],
    count: usize,
    pub quads: usize,
    /// The current piece's [quads](Piece::quads).
    slotted: [u8; SLOTS],
    /// The least length in the current piece's zone, once there is a piece.
    shortest: Option<u32>,
    /// Each list's in that zone, by class.
    tables: Vec<Table>,
    /// The threshold is read before each window, so while it is rising fast, windows have to be small.
    most_quads: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            scale: 0.0,
            unit: 0.0,
            pieces: [Piece::default(); _],
            firsts: [0; _],
            shares: [[0.0; _]; _],
            count: 0,
            quads: 0,
            slotted: [0; _],
            shortest: None,
            tables: Vec::new(),
            most_quads: 0,
        }
    }
}

impl Window {
    pub fn begin_search(&mut self) {
        self.most_quads = 1;
    }

    /// Starts an empty one, where a score of `cut` is what a row needs.
    pub fn begin(&mut self, plan: &Plan<'_>, cut: f32) {
        self.scale = (255.0 / cut).min(MAX_SCALE);
        (self.unit, self.count, self.quads, self.shortest) = (self.scale.recip(), 0, 0, None);
        self.firsts.fill(u32::MAX);
        self.tables.resize(plan.lists.len(), Table::default());
    }

    /// How many more quads it may take.
    #[inline(always)]
    pub fn room(&self) -> usize {
        if self.count < MOST_PIECES { self.most_quads - self.quads } else { 0 }
    }

    /// Works out the bounds for a piece, which is then the current one.
    #[inline(always)]
    pub fn enter(&mut self, kernels: impl Kernels, plan: &Plan<'_>, piece: Piece, damping: Damping) {
        (self.pieces[self.count], self.slotted) = (piece, piece.quads(kernels));
        let shortest = plan.lengths.shortest(piece.first);
        if self.shortest.replace(shortest) == Some(shortest) {
            return self.shares[self.count] = self.shares[self.count - 1];
        }
        let damping = damping.of(shortest);
        let shares = array::from_fn(|class| bm25::score(1.0, CLASS_TFS[class], damping));
        self.shares[self.count] = shares;
        for (table, list) in self.tables.iter_mut().zip(&plan.lists) {
            *table = kernels.table(&shares, list.weight * self.scale);
        }
    }

    /// Counts the current piece as one of its own.
    #[inline(always)]
    pub fn take(&mut self) {
        self.quads += self.piece().count();
        self.firsts[self.count] = self.piece().rows().start;
        self.count += 1;
    }

    /// The current one.
    #[inline(always)]
    pub fn piece(&self) -> Piece {
        self.pieces[self.count % MOST_PIECES]
    }

    /// The piece that has one of its rows, after its place.
    #[inline(always)]
    pub fn piece_of(&self, kernels: impl Kernels, row: u32) -> (usize, Piece) {
        let mut begun = 0;
        for firsts in self.firsts.as_chunks().0 {
            begun += kernels.below(firsts, row + 1);
        }
        (begun - 1, self.pieces[begun - 1])
    }

    /// A sketch's, for each slot of the current piece.
    #[inline(always)]
    pub fn peaks(&self, kernels: impl Kernels, sketch: &Sketch<'_>) -> [u8; SLOTS] {
        kernels.pick(sketch.peaks(self.piece().first), &self.slotted)
    }

    /// The place of the current piece.
    #[inline(always)]
    pub fn current(&self) -> usize {
        self.count
    }

    #[inline(always)]
    pub fn shares(&self, piece: usize) -> &Shares {
        &self.shares[piece % MOST_PIECES]
    }

    #[inline(always)]
    pub fn table(&self, list: usize) -> &Table {
        &self.tables[list]
    }

    /// Adds the peaks of some sketches in the current piece.
    #[inline(always)]
    pub fn add_peaks(&self, kernels: impl Kernels, mut rest: Rest, sketches: &[Sketched<'_>]) -> Rest {
        for own in sketches {
            kernels.add_peaks(
                &mut rest.0,
                &self.peaks(kernels, &own.sketch),
                self.shares(self.count),
                own.weight,
            );
        }
        rest
    }

    /// For each slot, the least sum from which the rest could lift a row to the threshold.
    #[inline(always)]
    pub fn needs(&self, kernels: impl Kernels, rest: &Rest) -> [u8; SLOTS] {
        // This rounds up, but for a thirtieth that is left for the errors of these steps.
        kernels.line(&rest.0, -self.scale * (1.0 + MARGIN), 255.97)
    }

    /// How far above the threshold a row with this sum could end, as a score.
    #[inline(always)]
    pub fn slack(&self, sum: u8, rest: f32) -> f32 {
        (f32::from(sum) - 255.0 * (1.0 - MARGIN)) * self.unit + rest * (1.0 + MARGIN)
    }

    #[inline(always)]
    pub fn adapt(&mut self, finalists: usize, has_threshold_risen: bool) {
        let wanted = if has_threshold_risen { FINALISTS } else { VAIN_FINALISTS };
        let quads = self.quads.next_power_of_two();
        if finalists < wanted {
            self.most_quads = self.most_quads.max(4 * quads).min(MOST_QUADS);
        } else if finalists > 4 * wanted {
            self.most_quads = (quads / 2).max(1);
        }
    }
}
