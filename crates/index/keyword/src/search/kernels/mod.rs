//! The steps of a search that have a SIMD form, and the choice among them at run time.
//!
//! The whole search is compiled once for each choice. Only bounds and places are computed here, the same in every
//! form; scores come from the same IEEE operations in all.

#[cfg(target_arch = "x86_64")]
mod x86;

use std::ops::Range;

use tidemark_segment::Stopped;

use super::{
    Run,
    plan::Plan,
    sweep::{MARK, Sums},
};
use crate::postings::{BLOCK, Bitmap};

/// What a posting adds to its row's sum, by its tf; the last entry is for 15 and above.
pub(super) type Table = [u8; 16];

/// The words that AVX-512 takes through all the lists at once, with their sums in registers. It is much slower
/// on a window that is not a whole number of these.
pub(super) const LINE: usize = 8;

/// A dense list's part in the sweep of one window.
pub(super) struct Dense<'a> {
    pub bitmap: Bitmap<'a>,
    pub tfs: &'a [u8],
    pub table: Table,
}

pub(super) trait Kernels: Copy {
    /// Adds the lists to the sums of the window that starts at word `first`, sets a bit in `chosen` for each
    /// row that reaches [`MARK`], and clears the sums.
    #[inline(always)]
    fn choose(self, sums: &mut Sums, lists: &[Dense<'_>], first: usize, chosen: &mut [u64]) {
        for list in lists {
            self.add_dense(sums, &list.bitmap, list.tfs, first..first + chosen.len(), &list.table);
        }
        for (sums, chosen) in sums.rows.iter_mut().zip(chosen) {
            *chosen = self.at_least(sums, MARK);
            *sums = [0; 64];
        }
    }

    /// Adds the postings in a window, which is this range of the bitmap's words.
    #[inline(always)]
    fn add_dense(self, sums: &mut Sums, bitmap: &Bitmap<'_>, tfs: &[u8], words: Range<usize>, table: &Table) {
        let first_row = words.start as u32 * 64;
        bitmap.for_each(words, |posting, row| sums.add(row - first_row, tfs[posting], table));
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
