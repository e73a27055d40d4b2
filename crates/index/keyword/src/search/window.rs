//! Chooses the next rows of a segment to search together, and how each list takes part there.
//!
//! Lists are in order of length. The *essential* ones are the fewest from the front without which no row of the
//! window reaches the threshold. Those are always *added* up; further ones are, if that looks cheaper than
//! probing them for the candidates that there would otherwise be. Only the bounds have to be right: the costs
//! and estimates here change the time, and never the answer.

use std::{array, ops::Range};

use super::{kernels::LINE_ROWS, plan::Plan};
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
const POSTINGS: f32 = 8192.0;
/// It may always have this many for each list, since a list costs something in each window.
const POSTINGS_PER_LIST: f32 = 256.0;
/// Passing over a zone that is out of reach ends a window, which is worth it to spare this many postings.
const POSTINGS_WORTH_SKIPPING: f32 = 256.0;
/// Windows may grow while they yield fewer finalists than this, and shrink at four times as many.
const FINALISTS: usize = 16;

/// About how many nanoseconds each step takes.
mod cost {
    pub const ESSENTIAL_POSTING: f32 = 1.2;
    pub const FURTHER_POSTING: f32 = 0.6;
    /// For each row of the window.
    pub const DENSE_LIST: f32 = 2.0 / 64.0;
    pub const READING_SUMS: f32 = 1.0 / 64.0;
    /// For each candidate.
    pub const DENSE_PROBE: f32 = 5.0;
    pub const SPARSE_PROBE: f32 = 20.0;
    /// For each row that passes a filter and each dense list, of which most rows need only the first few.
    pub const PASSING_ROW: f32 = 2.0;
}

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
    /// The rows that pass the filter take the place of the essential lists.
    pub starts_from_filter: bool,
    pub essential: usize,
    pub added: usize,
    /// The threshold is read before each window, so while it is rising fast, windows have to be small.
    most_rows: u32,
}

impl Default for Window {
    fn default() -> Self {
        let (rows, zones, zone_shift, scale, dampings, rest, sparse, starts_from_filter, essential, added) =
            Default::default();
        let most_rows = LINE_ROWS;
        Self {
            rows,
            zones,
            zone_shift,
            scale,
            dampings,
            rest,
            sparse,
            starts_from_filter,
            essential,
            added,
            most_rows,
        }
    }
}

impl Window {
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
    pub fn adapt(&mut self, finalists: usize) {
        let rows = (self.rows.len() as u32).next_power_of_two();
        if finalists < FINALISTS {
            self.most_rows = self.most_rows.max(4 * rows).min(MAX_ROWS);
        } else if finalists > 4 * FINALISTS {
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

        let postings_per_row = self.choose_lists(plan, cut);
        let postings_per_zone = postings_per_row * (1 << self.zone_shift) as f32;
        if postings_per_zone >= POSTINGS_WORTH_SKIPPING {
            self.keep_zones(self.zones_reaching(0, cut).trailing_ones());
        }
        let postings = POSTINGS.max(POSTINGS_PER_LIST * self.added as f32);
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
    fn zones_reaching(&self, first: usize, cut: f32) -> u32 {
        let (rest, cut) = (self.rest(first), cut.max(f32::MIN_POSITIVE));
        let bits = (0..ZONES).fold(0, |bits, zone| bits | u32::from(rest[zone] >= cut) << zone);
        bits & ((1 << self.zones.len()) - 1)
    }

    /// Returns about how many postings of sparse lists will be added, for each row.
    #[inline(always)]
    fn choose_lists(&mut self, plan: &Plan<'_>, cut: f32) -> f32 {
        let middle = self.zones.len() / 2;
        let length = plan.lengths.shortest_from(self.zones.start)[middle];
        let mut estimate = Estimate::new(plan, length, self.dampings[middle]);
        while self.zones_reaching(estimate.added, cut) != 0 {
            estimate.add(true);
        }
        self.essential = estimate.added;
        let mut candidates = 0.0;
        while estimate.added < plan.lists.len() {
            candidates = estimate.candidates(cut - self.rest(estimate.added)[middle], self.essential);
            if estimate.cost_of_next(false) > candidates * estimate.cost_of_probe() {
                break;
            }
            estimate.add(false);
            candidates = 0.0;
        }
        let cost = estimate.cost + candidates * cost::DENSE_PROBE;
        let bitmaps = estimate.added.saturating_sub(plan.sparse) as f32;
        let per_passing_row = cost::ESSENTIAL_POSTING + cost::PASSING_ROW * (1.0 + bitmaps);
        self.starts_from_filter = plan.listing_cost + plan.share * per_passing_row < cost;
        if self.starts_from_filter {
            estimate = Estimate::new(plan, length, self.dampings[middle]);
            while estimate.added < plan.sparse
                && estimate.cost_of_next(false) < plan.share * cost::SPARSE_PROBE
            {
                estimate.add(false);
            }
            estimate.sparse_postings += plan.share;
            self.essential = 0;
        }
        self.added = estimate.added;
        estimate.sparse_postings
    }
}

/// What adding up the first lists is likely to cost and yield, for each row of one length.
struct Estimate<'a> {
    plan: &'a Plan<'a>,
    /// A longer row is likelier to hold any word.
    density_per_posting: f32,
    damping: f32,
    added: usize,
    cost: f32,
    sparse_postings: f32,
    /// Of a row's sum.
    mean: f32,
    variance: f32,
}

impl<'a> Estimate<'a> {
    #[inline(always)]
    fn new(plan: &'a Plan<'a>, length: u32, damping: f32) -> Self {
        let density_per_posting = length.max(1) as f32 / plan.lengths.total() as f32;
        let (added, cost, sparse_postings, mean, variance) = Default::default();
        Self { plan, density_per_posting, damping, added, cost, sparse_postings, mean, variance }
    }

    #[inline(always)]
    fn density(&self, list: usize) -> f32 {
        (self.plan.lists[list].postings.count() as i32 as f32 * self.density_per_posting).min(1.0)
    }

    #[inline(always)]
    fn cost_of_next(&self, is_essential: bool) -> f32 {
        match self.added.checked_sub(self.plan.sparse) {
            None if is_essential => self.density(self.added) * cost::ESSENTIAL_POSTING,
            None => self.density(self.added) * cost::FURTHER_POSTING,
            Some(0) => cost::DENSE_LIST + cost::READING_SUMS,
            Some(_) => cost::DENSE_LIST,
        }
    }

    #[inline(always)]
    fn cost_of_probe(&self) -> f32 {
        if self.added < self.plan.sparse { cost::SPARSE_PROBE } else { cost::DENSE_PROBE }
    }

    #[inline(always)]
    fn add(&mut self, is_essential: bool) {
        let (density, usual) =
            (self.density(self.added), self.plan.lists[self.added].weight / (1.0 + self.damping));
        self.cost += self.cost_of_next(is_essential);
        self.sparse_postings += if self.added < self.plan.sparse { density } else { 0.0 };
        self.mean += density * usual;
        self.variance += density * usual * usual;
        self.added += 1;
    }

    /// The share of rows whose sum reaches `needed`: through many postings, or one in an essential list.
    #[inline(always)]
    fn candidates(&self, needed: f32, essential: usize) -> f32 {
        if needed < self.mean + 3.0 * self.variance.sqrt() && self.mean > 0.0 {
            return (self.mean * self.mean / self.variance).min(1.0);
        }
        let alone = |list: usize| {
            let spare = self.plan.lists[list].weight - needed;
            let tf = (self.damping * needed / spare).ceil().max(1.0);
            if spare > 0.0 { self.density(list) / (tf * tf * tf) } else { 0.0 }
        };
        (0..essential).map(alone).sum()
    }
}
