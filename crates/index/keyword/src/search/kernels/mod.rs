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
    candidates::Candidate,
    plan::Plan,
    window::{ByZone, Window, ZONES},
};
use crate::{
    bm25,
    postings::{BLOCK, Bitmap, LARGE_TF},
};

/// The rows that are dealt with at a time.
pub(super) const LANES: usize = 16;

/// What a posting adds to its row's sum, by its tf. Entries past [`Kernels::TOP_TF`] are not used.
pub(super) type Table = [u8; 64];

/// The words that AVX-512 takes through all the lists at once, with their sums in registers.
const LINE: usize = 8;
/// Windows start at a multiple of this.
pub(super) const LINE_ROWS: u32 = 64 * LINE as u32;

/// A dense list's part in the sweep of one window.
pub(super) struct Dense<'a> {
    pub bitmap: Bitmap<'a>,
    pub tfs: &'a [u8],
    /// For the current zone.
    pub table: Table,
    /// Its first posting in the window, which a kernel that reads it moves on through the zones.
    pub posting: usize,
}

pub(super) trait Kernels: Copy {
    /// The last entry of a [`Table`], which stands for all higher tfs too. Long texts need the finer bounds.
    const TOP_TF: u8 = 15;

    /// Bounds the scores of some postings in a window, for a weight on its scale.
    #[inline(always)]
    fn bounds(self, rows: &[u32; LANES], tfs: &[u8; LANES], weight: f32, window: &Window) -> [u8; LANES] {
        let zones = rows.map(|row| (row.wrapping_sub(window.base()) >> window.zone_shift) as usize % ZONES);
        let dampings = zones.map(|zone| window.dampings[zone]);
        array::from_fn(|lane| {
            let damping = if tfs[lane] == LARGE_TF { 0.0 } else { dampings[lane] };
            Candidate::bound_of(bm25::score(weight, tfs[lane].into(), damping))
        })
    }

    /// Makes candidates of those among the first `count` rows whose bounds are what their zones need. Both
    /// slices go on for [`LANES`] more.
    #[inline(always)]
    fn choose_rows(
        self,
        rows: &[u32],
        bounds: &[u8],
        count: usize,
        needs: &ByZone<u32>,
        window: &Window,
        candidates: &mut Vec<Candidate>,
    ) {
        let start = candidates.len();
        let all = rows[..count].iter().zip(bounds);
        candidates.extend(all.map(|(&row, &bound)| Candidate::new(row - window.base(), bound)));
        retain_from(start, candidates, needs, window.zone_shift);
    }

    /// Keeps the candidates whose bounds are what their zones need.
    #[inline(always)]
    fn retain(self, candidates: &mut Vec<Candidate>, needs: &ByZone<u32>, zone_shift: u32) {
        retain_from(0, candidates, needs, zone_shift);
    }

    /// Sets the sums of the rows from word `first` on to what the lists add to them.
    #[inline(always)]
    fn sum_dense(self, sums: &mut [[u8; 64]], lists: &mut [Dense<'_>], first: usize) {
        sums.fill([0; 64]);
        for list in lists {
            self.add_dense(sums, list, first);
        }
    }

    /// Adds a list's postings in the words from `first` on.
    #[inline(always)]
    fn add_dense(self, sums: &mut [[u8; 64]], list: &Dense<'_>, first: usize) {
        list.bitmap.for_each(first..first + sums.len(), |posting, row| {
            let sum = &mut sums.as_flattened_mut()[row as usize - 64 * first];
            *sum = sum.saturating_add(list.table[usize::from(list.tfs[posting].min(Self::TOP_TF))]);
        });
    }

    /// A bit for each sum of at least `mark`.
    #[inline(always)]
    fn at_least(self, sums: &[u8; 64], mark: u8) -> u64 {
        if sums.iter().fold(0, |most, &sum| sum.max(most)) < mark {
            return 0;
        }
        (0..64).fold(0, |bits, row| bits | u64::from(sums[row] >= mark) << row)
    }

    /// Whether a block has `row`, and if so where. `pivots` are the last of every 16 of its rows.
    #[inline(always)]
    fn find(self, rows: &[u32; BLOCK], _pivots: &[u32; 8], row: u32) -> (usize, bool) {
        let found = rows.binary_search(&row);
        (found.unwrap_or(0), found.is_ok())
    }
}

#[inline(always)]
fn retain_from(start: usize, candidates: &mut Vec<Candidate>, needs: &ByZone<u32>, zone_shift: u32) {
    let mut kept = start;
    for at in start..candidates.len() {
        let candidate = candidates[at];
        candidates[kept] = candidate;
        kept += usize::from(u32::from(candidate.bound()) >= needs[candidate.zone(zone_shift)]);
    }
    candidates.truncate(kept);
}

#[derive(Clone, Copy)]
struct Portable;

impl Kernels for Portable {}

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
