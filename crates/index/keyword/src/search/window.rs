//! Chooses the next rows of a segment to search together, and bounds what each list can add to them.
//!
//! A bound is a byte, rounded up, on a scale where the threshold is 255. Sums saturate there.

use std::{array, ops::Range};

use super::{kernels::Kernels, plan::Plan};
use crate::{
    bm25::{self, Damping},
    postings::{CLASS_TFS, STRETCH, STRIP_ROWS},
    segment::{MAX_ZONE_ROWS, ZONES_AT_ONCE},
};

/// The most zones in a window. Each window costs some waits for memory, so they are as large as they can be.
pub(super) const ZONES: usize = ZONES_AT_ONCE;
const MAX_ROWS: u32 = (ZONES * MAX_ZONE_ROWS) as u32;
const MIN_ROWS: u32 = STRIP_ROWS;
const _: () = assert!(MAX_ZONE_ROWS == STRETCH * STRIP_ROWS as usize);

/// With no threshold yet, any posting reaches 255 at this scale, and none overflows.
const MAX_SCALE: f32 = 1e30;

/// Windows may grow while they yield fewer finalists than this, and shrink at four times as many.
const FINALISTS: usize = 16;
/// The same, if those did not raise the threshold: they tie, or lack a phrase, and a smaller window won't help.
const VAIN_FINALISTS: usize = 1024;

/// What a posting adds to its row's sum, by the class of its tf.
pub(super) type Table = [u8; 16];

/// The least whole number above a scaled score, or 255.
#[inline(always)]
pub(super) fn bound_of(scaled: f32) -> u8 {
    // Adding 2^23 rounds to the nearest whole number, and leaves it in the low bits.
    (if scaled < 254.0 { scaled + 0.501 } else { 255.0 } + 8_388_608.0).to_bits() as u8
}

#[derive(Default)]
pub(super) struct Window {
    pub rows: Range<u32>,
    /// The zones that the rows lie in.
    pub zones: Range<usize>,
    pub zone_shift: u32,
    /// From scores to bounds.
    pub scale: f32,
    /// The least of each zone.
    pub dampings: [f32; ZONES],
    /// For each sketch and zone.
    tables: Vec<[Table; ZONES]>,
    /// For each sketch and strip, the most that this sketch and the later ones add to a row; and a last run of zeros.
    rests: Vec<u8>,
    /// The threshold is read before each window, so while it is rising fast, windows have to be small.
    most_rows: u32,
}

impl Window {
    pub fn begin_search(&mut self) {
        self.most_rows = MIN_ROWS;
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.tables) + self.rests.len()
    }

    /// The first row of the first zone, which may be before the window's own.
    #[inline(always)]
    pub fn base(&self) -> u32 {
        (self.zones.start as u32) << self.zone_shift
    }

    /// The segment's strip that is the window's first. All other strips here are counted from it.
    #[inline(always)]
    pub fn first_strip(&self) -> usize {
        (self.rows.start / STRIP_ROWS) as usize
    }

    #[inline(always)]
    pub fn strips(&self) -> usize {
        self.rows.len().div_ceil(STRIP_ROWS as usize)
    }

    /// The strips that the window has of each of its zones.
    #[inline(always)]
    pub fn strips_by_zone(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let (before, strips) = (((self.rows.start - self.base()) / STRIP_ROWS) as usize, self.strips());
        let each = (1 << self.zone_shift) / STRIP_ROWS as usize;
        (0..self.zones.len())
            .map(move |zone| (zone * each).saturating_sub(before)..((zone + 1) * each - before).min(strips))
    }

    #[inline(always)]
    pub fn zone_of(&self, strip: usize) -> usize {
        ((self.rows.start - self.base() + strip as u32 * STRIP_ROWS) >> self.zone_shift) as usize % ZONES
    }

    #[inline(always)]
    pub fn tables(&self, sketch: usize) -> &[Table; ZONES] {
        &self.tables[sketch]
    }

    /// For each strip, the most that the sketches from `first` on add to a row. It goes on for a stretch more.
    #[inline(always)]
    pub fn rest(&self, first: usize) -> &[u8] {
        let run = self.strips() + STRETCH;
        &self.rests[first * run..][..run]
    }

    pub fn is_growing(&self) -> bool {
        self.most_rows < MAX_ROWS
    }

    #[inline(always)]
    pub fn adapt(&mut self, finalists: usize, has_threshold_risen: bool) {
        let wanted = if has_threshold_risen { FINALISTS } else { VAIN_FINALISTS };
        let rows = (self.rows.len() as u32).next_power_of_two();
        if finalists < wanted {
            self.most_rows = self.most_rows.max(4 * rows).min(MAX_ROWS);
        } else if finalists > 4 * wanted {
            self.most_rows = (rows / 2).max(MIN_ROWS);
        }
    }

    /// Moves to the rows from `row` on, where a score of `cut` is what a row needs.
    #[inline(always)]
    pub fn advance(&mut self, kernels: impl Kernels, plan: &Plan<'_>, row: u32, damping: Damping, cut: f32) {
        let (lengths, first) = (plan.lengths, plan.lengths.zone_of(row));
        self.rows = row..lengths.zone_rows(first + ZONES - 1).end.min(row + self.most_rows);
        self.zones = first..lengths.zone_of(self.rows.end - 1) + 1;
        self.zone_shift = lengths.zone_shift();
        for (own, length) in self.dampings.iter_mut().zip(lengths.shortest_from(first)) {
            *own = damping.of(length);
        }
        self.scale = (255.0 / cut).min(MAX_SCALE);

        let (sketches, run) = (plan.sketches.len(), self.strips() + STRETCH);
        self.tables.resize(self.tables.len().max(sketches), [Table::default(); ZONES]);
        self.rests.resize(self.rests.len().max((sketches + 1) * run), 0);
        for (zone, strips) in self.strips_by_zone().enumerate() {
            let (mut shares, damping) = ([0.0; 16], self.dampings[zone]);
            for (share, tf) in shares.iter_mut().zip(CLASS_TFS) {
                *share = bm25::score(1.0, tf, damping) * self.scale;
            }
            let mut rest = [0; STRETCH];
            // A zone of fewer strips writes past them, where the next zone then writes.
            self.rests[sketches * run + strips.start..][..STRETCH].copy_from_slice(&rest);
            for (place, &(ref sketch, weight)) in plan.sketches.iter().enumerate().rev() {
                let table = kernels.table(&shares, weight);
                let own = kernels.look_up(sketch.peaks(self.first_strip() + strips.start), &table);
                rest = array::from_fn(|strip| rest[strip].saturating_add(own[strip]));
                self.tables[place][zone] = table;
                self.rests[place * run + strips.start..][..STRETCH].copy_from_slice(&rest);
            }
        }
    }
}
