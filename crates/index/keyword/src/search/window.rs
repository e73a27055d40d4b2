//! Chooses the next rows of a segment to search together, and bounds what each list can add to them.
//!
//! A bound is a byte, rounded up, on a scale where the threshold is 255. Sums saturate there.

use std::{array, ops::Range};

use tidemark_segment::GROUP_ROWS;

use super::{kernels::Kernels, plan::Plan, stream::grow};
use crate::{
    bm25::{self, Damping},
    postings::{CLASS_TFS, QUAD_ROWS, STRETCH, STRIP_ROWS},
    segment::{MAX_ZONE_ROWS, ZONES_AT_ONCE},
};

/// The most zones in a window. Each window costs some waits for memory, so they are as large as they can be.
pub(super) const ZONES: usize = ZONES_AT_ONCE;
pub(super) const MAX_QUADS: usize = ZONES * STRETCH;
const MAX_ROWS: u32 = (ZONES * MAX_ZONE_ROWS) as u32;
const MIN_ROWS: u32 = STRIP_ROWS;
const _: () = assert!(MAX_ZONE_ROWS == STRETCH * QUAD_ROWS as usize && GROUP_ROWS == QUAD_ROWS);

/// With no threshold yet, any posting reaches 255 at this scale, and none overflows.
const MAX_SCALE: f32 = 1e30;

/// What a need is lowered by for the error of its own sum. Each of 1,024 steps may be off by 2^-17.
const SPARE_UNITS: f32 = 0.02;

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

/// Four bits for each bit.
#[inline(always)]
fn strips_of(quads: u16) -> u64 {
    let mut bits = u64::from(quads);
    bits = (bits | bits << 24) & 0x0000_00ff_0000_00ff;
    bits = (bits | bits << 12) & 0x000f_000f_000f_000f;
    bits = (bits | bits << 6) & 0x0303_0303_0303_0303;
    bits = (bits | bits << 3) & 0x1111_1111_1111_1111;
    bits * 0xf
}

/// The part of a zone that a window has, widened to whole quads.
#[derive(Clone)]
pub(super) struct Zone {
    /// Its place among the window's.
    pub place: usize,
    /// These two are counted from [`Window::base`].
    pub rows: Range<u32>,
    pub quads: Range<usize>,
    /// A bit for each strip of those quads that the window has, and that the filter does not rule out.
    pub strips: u64,
}

#[derive(Default)]
pub(super) struct Window {
    /// They start at a whole strip.
    pub rows: Range<u32>,
    /// The first row of the first zone, which may be before the window's own. Strips and quads are counted from it.
    pub base: u32,
    pub zone_shift: u32,
    /// Those that have any strip.
    zones: Vec<Zone>,
    /// From scores to bounds.
    pub scale: f32,
    /// The least of each zone.
    pub dampings: [f32; ZONES],
    /// For each sketch and zone.
    tables: Vec<[Table; ZONES]>,
    /// For each sketch and quad, what a row needs before this sketch and the later ones; and a last run of 255.
    needs: Vec<u8>,
    /// The length of each run of `needs`.
    run: usize,
    /// The threshold is read before each window, so while it is rising fast, windows have to be small.
    most_rows: u32,
}

impl Window {
    pub fn begin_search(&mut self) {
        self.most_rows = MIN_ROWS;
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.tables) + self.needs.len()
    }

    /// The segment's quad that starts at [`Self::base`].
    #[inline(always)]
    pub fn base_quad(&self) -> usize {
        (self.base / QUAD_ROWS) as usize
    }

    #[inline(always)]
    pub fn base_strip(&self) -> usize {
        (self.base / STRIP_ROWS) as usize
    }

    #[inline(always)]
    pub fn strips(&self) -> Range<usize> {
        ((self.rows.start - self.base) / STRIP_ROWS) as usize
            ..(self.rows.end - self.base).div_ceil(STRIP_ROWS) as usize
    }

    #[inline(always)]
    pub fn zones(&self) -> &[Zone] {
        &self.zones
    }

    #[inline(always)]
    fn find_zones(&mut self, plan: &Plan<'_>) {
        let rows = self.rows.start - self.base..self.rows.end - self.base;
        let shift = self.zone_shift;
        self.zones.clear();
        for place in 0..((rows.end - 1) >> shift) + 1 {
            let own = (place << shift).max(rows.start)..((place + 1) << shift).min(rows.end);
            let quads = (own.start / QUAD_ROWS) as usize..own.end.div_ceil(QUAD_ROWS) as usize;
            let count = own.len().div_ceil(STRIP_ROWS as usize);
            let mut strips = u64::MAX >> (64 - count) << (own.start % QUAD_ROWS / STRIP_ROWS);
            if let Some(wanted) = plan.quads {
                // A zone starts at a multiple of its size, so its bits are in one block.
                let first = self.base_quad() + quads.start;
                strips &= strips_of((wanted.as_slice()[first / 64] >> (first % 64)) as u16);
            }
            if strips != 0 {
                let rows = quads.start as u32 * QUAD_ROWS..quads.end as u32 * QUAD_ROWS;
                self.zones.push(Zone { place: place as usize, rows, quads, strips });
            }
        }
    }

    /// From a strip to the place of its zone.
    #[inline(always)]
    pub fn zone_of(&self) -> impl Fn(usize) -> usize + use<> {
        let shift = self.zone_shift - STRIP_ROWS.ilog2();
        move |strip| (strip >> shift) % ZONES
    }

    /// Each sketch's table for this zone.
    #[inline(always)]
    pub fn tables_of(&self, zone: &Zone) -> impl Iterator<Item = &Table> {
        self.tables.iter().map(|tables| &tables[zone.place % ZONES])
    }

    #[inline(always)]
    pub fn tables(&self, sketch: usize) -> &[Table; ZONES] {
        &self.tables[sketch]
    }

    /// For each quad, the least sum from which the sketches from `first` on could lift a row to the threshold.
    /// It goes on for a stretch more.
    #[inline(always)]
    pub fn needs(&self, first: usize) -> &[u8] {
        &self.needs[first * self.run..][..self.run]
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
        (self.base, self.zone_shift) = (lengths.zone_rows(first).start, lengths.zone_shift());
        for (own, length) in self.dampings.iter_mut().zip(lengths.shortest_from(first)) {
            *own = damping.of(length);
        }
        self.scale = (255.0 / cut).min(MAX_SCALE);

        let (sketches, quads) =
            (plan.sketches.len(), (self.rows.end - self.base).div_ceil(QUAD_ROWS) as usize);
        let (run, base) = (quads + STRETCH, self.base_quad());
        self.run = run;
        grow(&mut self.tables, sketches, [Table::default(); ZONES]);
        grow(&mut self.needs, (sketches + 1) * run, 0);
        self.find_zones(plan);
        let mut shares = [[0.0; 16]; ZONES];
        for (shares, zone) in shares.iter_mut().zip(&self.zones) {
            let damping = self.dampings[zone.place % ZONES];
            *shares = array::from_fn(|class| bm25::score(1.0, CLASS_TFS[class], damping) * self.scale);
        }
        self.needs[sketches * run..][..run].fill(u8::MAX);
        // Needs are rounded only once, since the roundings of a paragraph's weak words would add up to a twentieth.
        let mut left = [[255.0 - SPARE_UNITS; STRETCH]; ZONES];
        for (place, (sketch, weight)) in plan.sketches.iter().enumerate().rev() {
            let own = &mut self.needs[place * run..][..run];
            let tables = &mut self.tables[place];
            for ((zone, shares), left) in self.zones.iter().zip(&shares).zip(&mut left) {
                let first = zone.quads.start;
                tables[zone.place % ZONES] = kernels.table(shares, *weight);
                // A zone of fewer quads writes past them, where the next zone then writes.
                *own[first..].first_chunk_mut().expect("it is padded") =
                    kernels.lessen(left, sketch.peaks(base + first), shares, *weight);
            }
        }
    }
}
