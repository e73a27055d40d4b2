//! The steps of a search that have a SIMD form, and the choice among them at run time.
//!
//! The whole search is compiled once for each choice. Only bounds and places are computed here, the same in every
//! form; scores come from the same IEEE operations in all.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use std::array;

use tidemark_segment::Stopped;

use super::{
    Run,
    plan::Plan,
    stream::{Entry, ROW_SHIFT},
    window::{Table, Window, ZONES, bound_of},
};
use crate::{
    bm25,
    encoding::ones,
    postings::{INVERTED, LARGE_TF, PackedQuad, QUAD, STRETCH, STRIP_ROWS, Strip},
};

/// The postings that are dealt with at a time.
pub(super) const LANES: usize = 16;

/// A bound on the score of each row of a strip.
#[derive(Clone, Copy, zerocopy::FromBytes, zerocopy::IntoBytes)]
#[repr(C, align(64))]
pub(super) struct Sums(pub [[u8; 64]; 4]);

impl Sums {
    pub const ZERO: Self = Self([[0; 64]; 4]);
}

pub(super) trait Kernels: Copy {
    /// A [`Table`] in the form that adding cells takes.
    type Adder: Copy;

    /// Whether the registers have room for a quad's sums. If not, a sweep takes one strip at a time.
    const HOLDS_A_QUAD: bool = false;

    fn adder(self, table: &Table) -> Self::Adder;

    /// Compiles `work`, which must be marked `#[inline(always)]`, with these instructions and as a function of its
    /// own. Within one large function, a loop would keep its values on the stack.
    #[inline(never)]
    fn apart<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    /// The entries of some postings in a window, for a weight on its scale.
    #[inline(always)]
    fn entries(self, rows: &[u32; LANES], tfs: &[u8; LANES], weight: f32, window: &Window) -> [Entry; LANES] {
        let rows = rows.map(|row| row.wrapping_sub(window.base));
        let dampings = rows.map(|row| window.dampings[(row >> window.zone_shift) as usize % ZONES]);
        array::from_fn(|lane| {
            let damping = if tfs[lane] == LARGE_TF { 0.0 } else { dampings[lane] };
            rows[lane] << ROW_SHIFT | u32::from(bound_of(bm25::score(weight, tfs[lane].into(), damping)))
        })
    }

    /// How many entries come before the first that is at least `end`.
    #[inline(always)]
    fn leading_below(self, entries: &[Entry; LANES], end: Entry) -> usize {
        (0..LANES).fold(0, |bits, lane| bits | u32::from(entries[lane] < end) << lane).trailing_ones()
            as usize
    }

    /// A bit for each strip in which some entry of a zone has `reached` what its quad needs.
    #[inline(always)]
    fn strips_reaching(
        self,
        entries: &[[Entry; LANES]],
        reached: &[[u8; LANES]],
        needs: &[u8; STRETCH],
    ) -> u64 {
        entries.as_flattened().iter().zip(reached.as_flattened()).fold(0, |strips, (entry, &sum)| {
            let strip = (entry >> ROW_SHIFT) / STRIP_ROWS % 64;
            strips | u64::from(sum >= needs[strip as usize / QUAD]) << strip
        })
    }

    /// Takes a sketch's peaks from what is `left` for each quad to gain, and returns the least whole sums that make up the rest.
    #[inline(always)]
    fn lessen(
        self,
        left: &mut [f32; STRETCH],
        peaks: &[u8; STRETCH],
        shares: &[f32; 16],
        weight: f32,
    ) -> [u8; STRETCH] {
        let bounds = peaks.map(|peak| shares[usize::from(peak % 16)]);
        *left = array::from_fn(|quad| {
            let rest = left[quad] - weight * bounds[quad];
            if rest > 0.0 { rest } else { 0.0 }
        });
        // Adding 2^23 rounds to the nearest whole number, and leaves it in the low bits.
        left.map(|left| (left + 0.499 + 8_388_608.0).to_bits() as u8)
    }

    /// A bit for each strip whose quad needs nothing.
    #[inline(always)]
    fn strips_of_zeros(self, needs: &[u8; STRETCH]) -> u64 {
        needs.iter().rfold(0, |bits, &need| bits << QUAD | if need == 0 { 0xf } else { 0 })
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
        if strip.kept.get() == u64::MAX {
            return *strip.cells;
        }
        let mut cells = [0; 64];
        ones(strip.kept.get()).zip(strip.cells).for_each(|(place, &cell)| cells[place as usize % 64] = cell);
        cells
    }

    /// Sets the bytes whose bits are set to the cells at their places.
    #[inline(always)]
    fn pick(self, picked: &mut [u8; 64], which: u64, cells: &[u8; 64], places: &[u8; 64]) {
        ones(which)
            .for_each(|at| picked[at as usize % 64] = cells[usize::from(places[at as usize % 64] % 64)]);
    }

    /// Adds to each row that a strip's cells have the table's entry for its cell.
    fn add(self, sums: &mut Sums, cells: &[u8; 64], table: &Self::Adder);

    #[inline(always)]
    fn add_strip(self, sums: &mut Sums, strip: Strip<'_>, table: &Self::Adder) {
        self.add(sums, &self.spread(strip), table);
    }

    /// If the sweep `STREAMS`, it also prefetches as [`PackedQuad::prefetch_ahead`] does.
    #[inline(always)]
    fn add_quad<const STREAMS: bool>(
        self,
        sums: &mut [Sums; QUAD],
        quad: PackedQuad<'_>,
        table: &Self::Adder,
    ) {
        if STREAMS {
            quad.prefetch_ahead();
        }
        for (place, sums) in sums.iter_mut().enumerate() {
            self.add_strip(sums, quad.strip(place), table);
        }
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

    /// Whether any row of a quad has a sum of at least `need`.
    #[inline(always)]
    fn quad_reaches(self, sums: &[Sums; QUAD], need: u8) -> bool {
        let [a, b, c, d] = sums;
        self.any_reaches(&Sums([self.most(a), self.most(b), self.most(c), self.most(d)]), need, None)
    }

    /// The greatest sum in each cell.
    #[inline(always)]
    fn most(self, Sums([a, b, c, d]): &Sums) -> [u8; 64] {
        array::from_fn(|cell| a[cell].max(b[cell]).max(c[cell].max(d[cell])))
    }

    /// Whether a row has a sum of at least `need`. Where `rows` has no bit for one, its sum counts as 0.
    #[inline(always)]
    fn any_reaches(self, sums: &Sums, need: u8, rows: Option<&[usize; 4]>) -> bool {
        if !self.has_at_least(&self.most(sums), need) {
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
    type Adder = Table;

    #[inline(always)]
    fn adder(self, table: &Table) -> Table {
        *table
    }

    #[inline(always)]
    fn add(self, sums: &mut Sums, cells: &[u8; 64], table: &Table) {
        let bounds = self.look_up(cells, table);
        for (quarter, sums) in sums.0.iter_mut().enumerate() {
            for (sum, (cell, bound)) in sums.iter_mut().zip(cells.iter().zip(bounds)) {
                *sum = sum.saturating_add(if (cell ^ INVERTED) & 0x10 << quarter != 0 { bound } else { 0 });
            }
        }
    }

    /// With no instruction that spreads cells, it is quicker to add only those that there are.
    #[inline(always)]
    fn add_strip(self, sums: &mut Sums, strip: Strip<'_>, table: &Table) {
        if strip.kept.get() == u64::MAX {
            return self.add(sums, strip.cells, table);
        }
        for (place, &cell) in ones(strip.kept.get()).zip(strip.cells) {
            for quarter in ones(((cell ^ INVERTED) >> 4).into()) {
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
            avx2::has_avx2().then_some(Level::Avx2),
            #[cfg(target_arch = "x86_64")]
            avx512::has_avx512().then_some(Level::Avx512),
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
            Level::Avx2 => run.all(avx2::Avx2, plans),
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => run.all(avx512::Avx512, plans),
        }
    }
}
