//! The steps of a search that have a SIMD form, and the choice among them at run time.
//!
//! The whole search is compiled once for each choice. Only bounds and places are computed here, the same in every
//! form; scores come from the same IEEE operations in all.

#[cfg(target_arch = "x86_64")]
mod x86;

use std::array;

use tidemark_segment::Stopped;

use super::{
    Run,
    plan::Plan,
    window::{Table, Window, ZONES, bound_of},
};
use crate::{
    bm25,
    encoding::ones,
    postings::{LARGE_TF, Strip},
};

/// The postings that are dealt with at a time.
pub(super) const LANES: usize = 16;

/// A bound on the score of each row of a strip.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Sums(pub [[u8; 64]; 4]);

impl Sums {
    pub const ZERO: Self = Self([[0; 64]; 4]);
}

pub(super) trait Kernels: Copy {
    /// Bounds the scores of some postings in a window, for a weight on its scale.
    #[inline(always)]
    fn bounds(self, rows: &[u32; LANES], tfs: &[u8; LANES], weight: f32, window: &Window) -> [u8; LANES] {
        let zones = rows.map(|row| (row.wrapping_sub(window.base()) >> window.zone_shift) as usize % ZONES);
        let dampings = zones.map(|zone| window.dampings[zone]);
        array::from_fn(|lane| {
            let damping = if tfs[lane] == LARGE_TF { 0.0 } else { dampings[lane] };
            bound_of(bm25::score(weight, tfs[lane].into(), damping))
        })
    }

    /// Bounds each class's score, from what it scores for a weight of 1 on the window's scale.
    #[inline(always)]
    fn table(self, shares: &[f32; 16], weight: f32) -> Table {
        let mut table = [0; 16];
        table.iter_mut().zip(shares).for_each(|(bound, share)| *bound = bound_of(share * weight));
        table[0] = 0;
        table
    }

    /// The table's entry for the low four bits of each byte.
    #[inline(always)]
    fn look_up(self, classes: &[u8; 64], table: &Table) -> [u8; 64] {
        classes.map(|class| table[usize::from(class % 16)])
    }

    /// All of a strip's cells, with 0 for the empty ones.
    #[inline(always)]
    fn spread(self, strip: Strip<'_>) -> [u8; 64] {
        if strip.kept == u64::MAX {
            return *strip.cells;
        }
        let mut cells = [0; 64];
        ones(strip.kept).zip(strip.cells).for_each(|(place, &cell)| cells[place as usize % 64] = cell);
        cells
    }

    /// Sets the bytes whose bits are set to the cells at their places.
    #[inline(always)]
    fn pick(self, picked: &mut [u8; 64], which: u64, cells: &[u8; 64], places: &[u8; 64]) {
        ones(which)
            .for_each(|at| picked[at as usize % 64] = cells[usize::from(places[at as usize % 64] % 64)]);
    }

    /// Adds to each row that a strip's cells have the table's entry for its cell.
    #[inline(always)]
    fn add(self, sums: &mut Sums, cells: &[u8; 64], table: &Table) {
        let bounds = self.look_up(cells, table);
        for (quarter, sums) in sums.0.iter_mut().enumerate() {
            for (sum, (cell, bound)) in sums.iter_mut().zip(cells.iter().zip(bounds)) {
                *sum = sum.saturating_add(if cell & 0x10 << quarter != 0 { bound } else { 0 });
            }
        }
    }

    #[inline(always)]
    fn add_strip(self, sums: &mut Sums, strip: Strip<'_>, table: &Table) {
        self.add(sums, &self.spread(strip), table);
    }

    #[inline(always)]
    fn has_at_least(self, sums: &[u8; 64], need: u8) -> bool {
        sums.iter().fold(0, |most, &sum| sum.max(most)) >= need
    }

    /// A bit for each sum of at least `need`.
    #[inline(always)]
    fn at_least(self, sums: &[u8; 64], need: u8) -> u64 {
        if !self.has_at_least(sums, need) {
            return 0;
        }
        let flags = sums.map(|sum| u8::from(sum >= need));
        // The product has the lowest bits of eight bytes in its highest byte.
        let gather = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        flags.as_chunks().0.iter().rfold(0, |bits, eight| bits << 8 | gather(eight))
    }

    /// A bit for each strip that has one for some row.
    #[inline(always)]
    fn occupied(self, strips: &[[usize; 4]; 64]) -> u64 {
        strips.iter().rfold(0, |bits, [a, b, c, d]| bits << 1 | u64::from(a | b | c | d != 0))
    }

    /// Whether a row has a sum of at least `need`. Where `rows` has no bit for one, its sum counts as 0.
    #[inline(always)]
    fn any_reaches(self, sums: &Sums, need: u8, rows: Option<&[usize; 4]>) -> bool {
        let [a, b, c, d] = &sums.0;
        let most: [u8; 64] = array::from_fn(|cell| a[cell].max(b[cell]).max(c[cell].max(d[cell])));
        if !self.has_at_least(&most, need) {
            return false;
        }
        let Some(rows) = rows else { return true };
        let mut found = 0;
        for (quarter, sums) in sums.0.iter().enumerate() {
            found |= self.at_least(sums, need) & rows[quarter] as u64;
        }
        found != 0 || need == 0
    }
}

#[derive(Clone, Copy)]
struct Portable;

impl Kernels for Portable {
    /// With no instruction that spreads cells, it is quicker to add only those that there are.
    #[inline(always)]
    fn add_strip(self, sums: &mut Sums, strip: Strip<'_>, table: &Table) {
        if strip.kept == u64::MAX {
            return self.add(sums, strip.cells, table);
        }
        for (place, &cell) in ones(strip.kept).zip(strip.cells) {
            for quarter in ones((cell >> 4).into()) {
                let sum = &mut sums.0[quarter as usize % 4][place as usize % 64];
                *sum = sum.saturating_add(table[usize::from(cell % 16)]);
            }
        }
    }
}

/// A set of instructions that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instructions(Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Instructions {
    /// Slowest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let levels = [
            Some(Level::Portable),
            #[cfg(target_arch = "x86_64")]
            x86::has_avx2().then_some(Level::Avx2),
            #[cfg(target_arch = "x86_64")]
            x86::has_avx512().then_some(Level::Avx512),
        ];
        levels.into_iter().flatten().map(Self)
    }

    pub fn best() -> Self {
        Self::available().last().unwrap_or(Self(Level::Portable))
    }

    pub(super) fn run(self, run: &mut Run<'_>, plans: &mut [Plan<'_>]) -> Result<(), Stopped> {
        match self.0 {
            Level::Portable => run.all(Portable, plans),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: only `available` makes this level, after finding its features.
            Level::Avx2 => unsafe { x86::run_avx2(run, plans) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Level::Avx512 => unsafe { x86::run_avx512(run, plans) },
        }
    }
}
