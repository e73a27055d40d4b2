//! Chooses the next rows of a segment to search together, and bounds what the lists can add to them.
//!
//! Each window costs about a microsecond, mostly in waits for memory, so they are as large as they can be.

use std::{array, ops::Range};

use super::{kernels::LINE_ROWS, plan::Plan, strategy::Strategy};
use crate::{
    bm25::Damping,
    segment::{MAX_ZONE_ROWS, ZONES_AT_ONCE},
};

/// The most zones in a window.
pub(super) const ZONES: usize = ZONES_AT_ONCE;
pub(super) type ByZone<T> = [T; ZONES];
const MAX_ROWS: u32 = (ZONES * MAX_ZONE_ROWS) as u32;

/// The threshold on the scale of one-byte bounds. Near the top, for precision; sums saturate at 255.
const MARK: f32 = 250.0;
/// With no threshold yet, any posting reaches the mark at this scale, and none overflows.
const MAX_SCALE: f32 = 1e30;

/// A window is cut short at about this many postings of sparse lists, to keep them in the cache.
const POSTINGS: f32 = 32_768.0;
/// It may always have this many for each list, since a list costs something in each window.
const POSTINGS_PER_LIST: f32 = 768.0;
/// Passing over a zone that is out of reach ends a window, which is worth it to spare this many postings.
const POSTINGS_WORTH_SKIPPING: f32 = 256.0;
/// Windows may grow while they yield fewer finalists than this, and shrink at four times as many.
const FINALISTS: usize = 16;
/// The same, if those did not raise the threshold: they tie, or lack a phrase, and a smaller window won't help.
const VAIN_FINALISTS: usize = 1024;

#[derive(Default)]
pub(super) struct Window {
    pub rows: Range<u32>,
    /// The zones that the rows lie in.
    pub zones: Range<usize>,
    pub zone_shift: u32,
    /// From scores to one-byte bounds.
    pub scale: f32,
    /// The least of each zone.
    pub dampings: ByZone<f32>,
    /// For each list, the most that it and the later ones of its kind add to a row; and a last entry of zeros.
    rest: Vec<ByZone<f32>>,
    sparse: usize,
    pub strategy: Strategy,
    /// The threshold is read before each window, so while it is rising fast, windows have to be small.
    most_rows: u32,
}

impl Window {
    pub fn first() -> Self {
        Self { most_rows: LINE_ROWS, ..Self::default() }
    }

    /// The first row of the first zone, which may be before the window's own.
    #[inline(always)]
    pub fn base(&self) -> u32 {
        (self.zones.start as u32) << self.zone_shift
    }

    /// The most that the lists from `first` on add to a row.
    #[inline(always)]
    pub fn rest(&self, first: usize) -> ByZone<f32> {
        self.rest_from(first, first.max(self.sparse))
    }

    /// The same for the sparse lists from one place on, and the dense lists from another.
    #[inline(always)]
    pub fn rest_from(&self, sparse: usize, dense: usize) -> ByZone<f32> {
        let sparse = &self.rest[if sparse < self.sparse { sparse } else { self.rest.len() - 1 }];
        let dense = &self.rest[dense];
        array::from_fn(|zone| sparse[zone] + dense[zone])
    }

    /// The least bound with which a row could reach the threshold, if it gained all of `rest`.
    #[inline(always)]
    pub fn needs(&self, rest: &ByZone<f32>) -> ByZone<u32> {
        rest.map(|rest| {
            let need = MARK - rest * self.scale;
            // Adding 2^23 rounds to the nearest whole number, and leaves it in the low bits.
            (if need > 0.0 { need } else { 0.0 } + 8_388_608.0).to_bits() & 0xff
        })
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
            self.most_rows = (rows / 2).max(LINE_ROWS);
        }
    }

    /// Moves to the first rows from `row` on that could reach `cut`, if there are any.
    #[inline(always)]
    pub fn advance(&mut self, plan: &Plan<'_>, mut row: u32, damping: Damping, cut: f32) -> bool {
        let lengths = plan.lengths;
        self.zone_shift = lengths.zone_shift();
        loop {
            if row >= lengths.rows() {
                return false;
            }
            let first = lengths.zone_of(row);
            self.zones = first..lengths.zones().min(first + ZONES);
            self.add_bounds(plan);
            match self.zones_reaching(0, cut).trailing_zeros() as usize {
                0 => break,
                passed => row = lengths.zone_rows(first + passed.min(self.zones.len()) - 1).end,
            }
        }
        // Sweeping bitmaps costs far more than sparse lists do, so zones that need it are kept apart.
        let need_bitmaps = self.zones_reaching(plan.sparse, cut);
        self.keep_zones(if need_bitmaps & 1 == 1 { need_bitmaps } else { !need_bitmaps }.trailing_ones());
        self.keep_zones((row - self.base() + self.most_rows).div_ceil(1 << self.zone_shift));
        self.dampings = lengths.shortest_from(self.zones.start).map(|length| damping.of(length));
        self.scale = (MARK / cut).min(MAX_SCALE);

        self.strategy = Strategy::choose(plan, self, cut);
        let postings_per_zone = self.strategy.postings_per_row * (1 << self.zone_shift) as f32;
        if postings_per_zone >= POSTINGS_WORTH_SKIPPING {
            self.keep_zones(self.zones_reaching(0, cut).trailing_ones());
        }
        let postings = POSTINGS.max(POSTINGS_PER_LIST * self.strategy.added as f32);
        self.keep_zones(((postings / postings_per_zone) as u32).max(1));
        self.rows = row..lengths.zone_rows(self.zones.end - 1).end.min(row + self.most_rows);
        true
    }

    #[inline(always)]
    fn keep_zones(&mut self, most: u32) {
        self.zones.end = self.zones.end.min(self.zones.start + most as usize);
    }

    #[inline(always)]
    fn add_bounds(&mut self, plan: &Plan<'_>) {
        self.sparse = plan.sparse;
        self.rest.resize(plan.lists.len() + 1, [0.0; ZONES]);
        self.rest[plan.lists.len()] = [0.0; ZONES];
        for kind in [0..plan.sparse, plan.sparse..plan.lists.len()] {
            let mut sum = [0.0; ZONES];
            for (list, rest) in plan.lists[kind.clone()].iter().zip(&mut self.rest[kind]).rev() {
                let own = list.bounds(self.zones.start);
                sum = array::from_fn(|zone| sum[zone] + own[zone]);
                *rest = sum;
            }
        }
    }

    /// A bit for each zone in which the lists from `first` on could lift a row to `cut` by themselves.
    #[inline(always)]
    pub fn zones_reaching(&self, first: usize, cut: f32) -> u32 {
        let (rest, cut) = (self.rest(first), cut.max(f32::MIN_POSITIVE));
        let bits = (0..ZONES).fold(0, |bits, zone| bits | u32::from(rest[zone] >= cut) << zone);
        bits & u32::MAX >> (ZONES - self.zones.len())
    }
}
