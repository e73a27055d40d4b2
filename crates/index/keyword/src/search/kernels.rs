//! The steps of a sweep that have a SIMD form, and the choice among them at run time.
//!
//! The whole search is compiled once for each choice. Only bounds are computed here, and every form gives the
//! same ones; scores come from the same IEEE operations in all.

use std::ops::Range;

use tidemark_segment::Stopped;

use super::{Run, plan::Plan, sweep::Sums};
use crate::postings::Bitmap;

/// What a posting adds to its row's sum, by its tf; the last entry is for 15 and above.
pub(super) type Table = [u8; 16];

pub(super) trait Kernels: Copy {
    /// Adds the postings in a zone, which is this range of the bitmap's words.
    #[inline(always)]
    fn add_dense(self, sums: &mut Sums, bitmap: &Bitmap<'_>, tfs: &[u8], words: Range<usize>, table: &Table) {
        let first_row = words.start as u32 * 64;
        bitmap.for_each(words, |posting, row| sums.add(row - first_row, tfs[posting], table));
    }

    /// Sets a bit in `marked` for each sum of at least `mark`, and clears the sums.
    #[inline(always)]
    fn take_marked(self, sums: &mut Sums, mark: u8, marked: &mut [u64]) {
        for (sums, marked) in sums.0.iter_mut().zip(marked) {
            *marked = 0;
            if sums.iter().fold(0, |most, &sum| sum.max(most)) >= mark {
                *marked = (0..64).fold(0, |bits, row| bits | u64::from(sums[row] >= mark) << row);
            }
            *sums = [0; 64];
        }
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

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::*;

    pub fn has_avx2() -> bool {
        is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    }

    pub fn has_avx512() -> bool {
        has_avx2()
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("avx512vpopcntdq")
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    pub fn run_avx2(run: &mut Run<'_>, plans: &mut [Plan<'_>]) -> Result<(), Stopped> {
        run.all(Portable, plans)
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt,avx512bw,avx512vl,avx512vbmi2,avx512vpopcntdq")]
    pub fn run_avx512(run: &mut Run<'_>, plans: &mut [Plan<'_>]) -> Result<(), Stopped> {
        run.all(Avx512, plans)
    }

    /// Exists only inside [`run_avx512`], so its features are present.
    #[derive(Clone, Copy)]
    struct Avx512;

    impl Kernels for Avx512 {
        #[inline(always)]
        fn add_dense(
            self,
            sums: &mut Sums,
            bitmap: &Bitmap<'_>,
            tfs: &[u8],
            words: Range<usize>,
            table: &Table,
        ) {
            let mut tfs = &tfs[bitmap.rank(words.start as u32 * 64)..];
            // SAFETY: the features are present. An expanding load reads one byte for each set bit, and `own`
            // has that many; the other loads and the store cover exactly an array.
            unsafe {
                let table = _mm512_broadcast_i32x4(_mm_loadu_si128(table.as_ptr().cast()));
                for (word, sums) in bitmap.words[words].iter().zip(&mut sums.0) {
                    let own;
                    (own, tfs) = tfs.split_at(word.get().count_ones() as usize);
                    let by_row = _mm512_maskz_expandloadu_epi8(word.get(), own.as_ptr().cast());
                    let capped = _mm512_min_epu8(by_row, _mm512_set1_epi8(15));
                    let before = _mm512_loadu_si512(sums.as_ptr().cast());
                    let after =
                        _mm512_mask_adds_epu8(before, word.get(), before, _mm512_shuffle_epi8(table, capped));
                    _mm512_storeu_si512(sums.as_mut_ptr().cast(), after);
                }
            }
        }

        #[inline(always)]
        fn take_marked(self, sums: &mut Sums, mark: u8, marked: &mut [u64]) {
            for (sums, marked) in sums.0.iter_mut().zip(marked) {
                // SAFETY: the features are present, and the load covers exactly `sums`.
                *marked = unsafe {
                    _mm512_cmpge_epu8_mask(
                        _mm512_loadu_si512(sums.as_ptr().cast()),
                        _mm512_set1_epi8(mark as i8),
                    )
                };
                *sums = [0; 64];
            }
        }
    }
}
