//! The kernels for AVX2 and AVX-512.

use std::arch::x86_64::*;

use tidemark_segment::Stopped;
use zerocopy::transmute;

use super::{Dense, Kernels, LANES, LINE, Table};
use crate::{
    encoding::prefetch,
    postings::{BLOCK, Bitmap, LARGE_TF},
    search::{
        Run,
        candidates::Candidate,
        plan::Plan,
        window::{ByZone, Window},
    },
};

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
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512vpopcntdq")
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub fn run_avx2(run: &mut Run<'_>, plans: &mut [Plan<'_>]) -> Result<(), Stopped> {
    run.all(Avx2, plans)
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq")]
pub fn run_avx512(run: &mut Run<'_>, plans: &mut [Plan<'_>]) -> Result<(), Stopped> {
    run.all(Avx512, plans)
}

/// Exists only inside [`run_avx2`] and [`run_avx512`], so its features are present.
#[derive(Clone, Copy)]
struct Avx2;

/// Exists only inside [`run_avx512`], so its features are present.
#[derive(Clone, Copy)]
struct Avx512;

/// The words of a window, each with the 64 tfs from its first posting on, and the sums of its rows.
#[inline(always)]
fn dense_words<'a>(
    sums: &'a mut [[u8; 64]],
    bitmap: &Bitmap<'a>,
    tfs: &'a [u8],
    first: usize,
) -> impl Iterator<Item = (u64, &'a [u8; 64], &'a mut [u8; 64])> {
    let window = first..first + sums.len();
    let (mut posting, words) = (bitmap.rank(window.start as u32 * 64), bitmap.words);
    let last = tfs.len().checked_sub(64).expect("a bitmap follows the tfs");
    (window.end..).zip(words[window].iter().zip(sums)).map(move |(ahead, (word, sums))| {
        // Other lists come between this window and the next, so the processor would not fetch ahead itself.
        prefetch(words, ahead);
        prefetch(tfs, posting + 1024);
        // SAFETY: 64 bytes from `last` or any earlier place are within `tfs`.
        let own = unsafe { &*tfs.as_ptr().add(posting.min(last)).cast() };
        posting += word.get().count_ones() as usize;
        (word.get(), own, sums)
    })
}

/// For 8 bits, the shuffle that moves packed bytes to the places of the set bits and zeroes the others.
static SPREAD: [u64; 256] = {
    let mut shuffles = [0; 256];
    let mut step = 0;
    while step < 256 * 8 {
        let (bits, place) = (step / 8, step % 8);
        let source =
            if bits >> place & 1 == 1 { (bits as u32 & ((1 << place) - 1)).count_ones() } else { 0x80 };
        shuffles[bits] |= (source as u64) << (8 * place);
        step += 1;
    }
    shuffles
};

impl Kernels for Avx2 {
    #[inline(always)]
    fn add_dense(self, sums: &mut [[u8; 64]], list: &Dense<'_>, first: usize) {
        // SAFETY: the features are present. The bits before a group of 16 number at most 48, so its 16 tfs are
        // within the 64; the other loads and the store cover exactly an array.
        unsafe {
            let table = _mm_loadu_si128(list.table.as_ptr().cast());
            for (word, tfs, sums) in dense_words(sums, &list.bitmap, list.tfs, first) {
                for (group, sums) in sums.as_chunks_mut::<16>().0.iter_mut().enumerate() {
                    let before = (word & ((1 << (16 * group)) - 1)).count_ones() as usize;
                    let [low, high] = ((word >> (16 * group)) as u16).to_le_bytes();
                    let shifted = SPREAD[usize::from(high)] + u64::from(low.count_ones()) * (u64::MAX / 255);
                    let spread = _mm_set_epi64x(shifted as i64, SPREAD[usize::from(low)] as i64);
                    let capped =
                        _mm_min_epu8(_mm_loadu_si128(tfs.as_ptr().add(before).cast()), _mm_set1_epi8(15));
                    let by_row = _mm_shuffle_epi8(_mm_shuffle_epi8(table, capped), spread);
                    let after = _mm_adds_epu8(_mm_loadu_si128(sums.as_ptr().cast()), by_row);
                    _mm_storeu_si128(sums.as_mut_ptr().cast(), after);
                }
            }
        }
    }

    #[inline(always)]
    fn at_least(self, sums: &[u8; 64], mark: u8) -> u64 {
        let mut bits = 0;
        for (half, sums) in sums.as_chunks::<32>().0.iter().enumerate() {
            // SAFETY: the features are present, and the load covers exactly an array.
            let found = unsafe {
                let sums = _mm256_loadu_si256(sums.as_ptr().cast());
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(
                    _mm256_max_epu8(sums, _mm256_set1_epi8(mark as i8)),
                    sums,
                ))
            };
            bits |= u64::from(found as u32) << (32 * half);
        }
        bits
    }

    #[inline(always)]
    fn find(self, rows: &[u32; BLOCK], pivots: &[u32; 8], row: u32) -> (usize, bool) {
        // SAFETY: the features are present, and the loads cover exactly the pivots and one group of 16 rows.
        unsafe {
            let wanted = _mm256_set1_epi32(row as i32);
            let pivots = _mm256_loadu_si256(pivots.as_ptr().cast());
            let reached = _mm256_cmpeq_epi32(_mm256_max_epu32(pivots, wanted), pivots);
            let group = _mm256_movemask_ps(_mm256_castsi256_ps(reached)).trailing_zeros() as usize % 8;
            let halves: *const __m256i = rows[16 * group..].as_ptr().cast();
            let low = _mm256_castsi256_ps(_mm256_cmpeq_epi32(_mm256_loadu_si256(halves), wanted));
            let high = _mm256_castsi256_ps(_mm256_cmpeq_epi32(_mm256_loadu_si256(halves.add(1)), wanted));
            let equal = _mm256_movemask_ps(low) | _mm256_movemask_ps(high) << 8;
            (16 * group + equal.trailing_zeros() as usize, equal != 0)
        }
    }
}

impl Kernels for Avx512 {
    const TOP_TF: u8 = 63;

    #[inline(always)]
    fn bounds(self, rows: &[u32; LANES], tfs: &[u8; LANES], weight: f32, window: &Window) -> [u8; LANES] {
        // SAFETY: the features are present.
        unsafe {
            let offsets = _mm512_sub_epi32(transmute!(*rows), _mm512_set1_epi32(window.base() as i32));
            let zones = _mm512_srlv_epi32(offsets, _mm512_set1_epi32(window.zone_shift as i32));
            let is_exact = _mm_cmpneq_epu8_mask(transmute!(*tfs), _mm_set1_epi8(LARGE_TF as i8));
            let [low, high]: [__m512; 2] = transmute!(window.dampings);
            let dampings = _mm512_maskz_permutex2var_ps(is_exact, low, zones, high);
            let tfs = _mm512_cvtepi32_ps(_mm512_cvtepu8_epi32(transmute!(*tfs)));
            let shares = _mm512_mul_ps(tfs, _mm512_rcp14_ps(_mm512_add_ps(tfs, dampings)));
            // The reciprocal may be low by one part in 2^14, which is under 0.016 of a byte's unit.
            let scores = _mm512_fmadd_ps(shares, _mm512_set1_ps(weight), _mm512_set1_ps(1.02));
            transmute!(_mm512_cvtusepi32_epi8(_mm512_cvttps_epu32(scores)))
        }
    }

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
        candidates.reserve(count + LANES);
        let groups = rows.as_chunks::<LANES>().0.iter().zip(bounds.as_chunks::<LANES>().0);
        // SAFETY: the features are present. No more than `count` are kept, and a store reaches 16 past those.
        unsafe {
            let (mut kept, start) = (candidates.len(), candidates.as_mut_ptr());
            let base = _mm512_set1_epi32(window.base() as i32);
            for (done, (rows, bounds)) in (0..count).step_by(LANES).zip(groups) {
                let offsets = _mm512_slli_epi32::<8>(_mm512_sub_epi32(transmute!(*rows), base));
                let group = _mm512_or_si512(offsets, _mm512_cvtepu8_epi32(transmute!(*bounds)));
                kept += self.store_in_reach(group, count - done, needs, window.zone_shift, start.add(kept));
            }
            candidates.set_len(kept);
        }
    }

    #[inline(always)]
    fn retain(self, candidates: &mut Vec<Candidate>, needs: &ByZone<u32>, zone_shift: u32) {
        let (count, mut kept) = (candidates.len(), 0);
        candidates.extend([Candidate::default(); LANES]);
        let start = candidates.as_mut_ptr();
        for done in (0..count).step_by(LANES) {
            // SAFETY: the features are present, and the padding covers the last load. A store ends no later
            // than the load before it.
            unsafe {
                let group = _mm512_loadu_si512(start.add(done).cast());
                kept += self.store_in_reach(group, count - done, needs, zone_shift, start.add(kept));
            }
        }
        candidates.truncate(kept);
    }

    #[inline(always)]
    fn sum_dense(self, sums: &mut [[u8; 64]], lists: &mut [Dense<'_>], first: usize) {
        let (lines, odd) = sums.as_chunks_mut::<LINE>();
        let odd_first = first + lines.len() * LINE;
        for (first, stored) in (first..).step_by(LINE).zip(lines) {
            let mut line: [__m512i; LINE] = transmute!([[0_u8; 64]; LINE]);
            for list in lists.iter_mut() {
                self.add_line(&mut line, list, first);
            }
            *stored = transmute!(line);
        }
        if !odd.is_empty() {
            odd.fill([0; 64]);
            for list in lists {
                for (word, tfs, sums) in dense_words(odd, &list.bitmap, list.tfs, odd_first) {
                    *sums = transmute!(self.add_word(transmute!(*sums), word, tfs, &list.table));
                }
            }
        }
    }

    #[inline(always)]
    fn at_least(self, sums: &[u8; 64], mark: u8) -> u64 {
        // SAFETY: the features are present.
        unsafe { _mm512_cmpge_epu8_mask(transmute!(*sums), _mm512_set1_epi8(mark as i8)) }
    }

    #[inline(always)]
    fn find(self, rows: &[u32; BLOCK], pivots: &[u32; 8], row: u32) -> (usize, bool) {
        Avx2.find(rows, pivots, row)
    }
}

impl Avx512 {
    /// Of the first `count` candidates of a group, stores those that are in reach, and returns their number.
    ///
    /// # Safety
    /// `to` must have room for a whole group.
    #[inline(always)]
    unsafe fn store_in_reach(
        self,
        group: __m512i,
        count: usize,
        needs: &ByZone<u32>,
        zone_shift: u32,
        to: *mut Candidate,
    ) -> usize {
        // SAFETY: the features are present, and the caller vouches for the room.
        unsafe {
            let zones = _mm512_srlv_epi32(group, _mm512_set1_epi32(8 + zone_shift as i32));
            let [low, high]: [__m512i; 2] = transmute!(*needs);
            let needs = _mm512_permutex2var_epi32(low, zones, high);
            let bounds = _mm512_and_si512(group, _mm512_set1_epi32(0xff));
            let kept =
                _mm512_mask_cmpge_epu32_mask(_bzhi_u32(!0, count.min(LANES) as u32) as u16, bounds, needs);
            _mm512_storeu_si512(to.cast(), _mm512_maskz_compress_epi32(kept, group));
            kept.count_ones() as usize
        }
    }

    /// Adds a list's postings in the words from `first` on.
    #[inline(always)]
    fn add_line(self, line: &mut [__m512i; LINE], list: &mut Dense<'_>, first: usize) {
        let words = list.bitmap.words;
        let own = words[first..].first_chunk::<LINE>().expect("the line is whole");
        let posting = list.posting;
        let (mut starts, mut end) = ([0; LINE], posting);
        for (start, word) in starts.iter_mut().zip(own) {
            *start = end;
            end += word.get().count_ones() as usize;
        }
        assert!(starts[LINE - 1] + 64 <= list.tfs.len(), "a bitmap follows the tfs");
        prefetch(words, first + 16 * LINE);
        list.posting = end;
        prefetch(list.tfs, posting + 768);
        for ((sums, word), start) in line.iter_mut().zip(own).zip(starts) {
            // SAFETY: `starts` ascends to what was just checked.
            let tfs = unsafe { &*list.tfs.as_ptr().add(start).cast() };
            *sums = self.add_word(*sums, word.get(), tfs, &list.table);
        }
    }

    /// Adds the postings of one word, whose tfs are the first of these.
    #[inline(always)]
    fn add_word(self, sums: __m512i, word: u64, tfs: &[u8; 64], table: &Table) -> __m512i {
        // SAFETY: the features are present.
        unsafe {
            let capped = _mm512_min_epu8(transmute!(*tfs), _mm512_set1_epi8(Self::TOP_TF as i8));
            let by_row = _mm512_maskz_expand_epi8(word, _mm512_permutexvar_epi8(capped, transmute!(*table)));
            _mm512_adds_epu8(sums, by_row)
        }
    }
}
