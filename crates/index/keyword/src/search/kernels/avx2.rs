//! The kernels for AVX2.

use std::arch::x86_64::*;

use zerocopy::{transmute, transmute_ref};

use super::{Kernels, LANES, Sums};
use crate::{
    postings::{LARGE_TF, STRETCH, STRIP_ROWS, Strip},
    search::{
        stream::{Entry, ROW_SHIFT},
        window::{Table, Window},
    },
    shuffles::spread_half,
};

pub fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// Made only after its features have been found.
#[derive(Clone, Copy)]
pub struct Avx2;

impl Kernels for Avx2 {
    type Adder = Table;

    #[inline(always)]
    fn adder(self, table: &Table) -> Table {
        *table
    }

    #[inline(always)]
    fn apart<T>(self, work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the features are present.
        unsafe { run(work) }
    }

    #[inline(always)]
    fn entries(self, rows: &[u32; LANES], tfs: &[u8; LANES], weight: f32, window: &Window) -> [Entry; LANES] {
        let mut halves: [__m256i; 2] = transmute!(*rows);
        let tfs: [i64; 2] = transmute!(*tfs);
        for (rows, tfs) in halves.iter_mut().zip(tfs) {
            // SAFETY: the features are present.
            unsafe {
                let offsets = _mm256_sub_epi32(*rows, _mm256_set1_epi32(window.base as i32));
                let zones = _mm256_srlv_epi32(offsets, _mm256_set1_epi32(window.zone_shift as i32));
                let tfs = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(tfs));
                let is_large = _mm256_cmpeq_epi32(tfs, _mm256_set1_epi32(LARGE_TF.into()));
                let [early, late]: &[[f32; 16]; 2] = transmute_ref!(&window.dampings);
                let is_late = _mm256_castsi256_ps(_mm256_slli_epi32::<27>(zones));
                let dampings = _mm256_blendv_ps(choose(early, zones), choose(late, zones), is_late);
                let dampings = _mm256_andnot_ps(_mm256_castsi256_ps(is_large), dampings);
                let tfs = _mm256_cvtepi32_ps(tfs);
                let shares = _mm256_div_ps(tfs, _mm256_add_ps(tfs, dampings));
                let scores =
                    _mm256_add_ps(_mm256_mul_ps(shares, _mm256_set1_ps(weight)), _mm256_set1_ps(1.001));
                let bounds = _mm256_min_epu32(_mm256_cvttps_epi32(scores), _mm256_set1_epi32(u8::MAX.into()));
                *rows = _mm256_or_si256(_mm256_slli_epi32::<{ ROW_SHIFT as i32 }>(offsets), bounds);
            }
        }
        transmute!(halves)
    }

    #[inline(always)]
    fn leading_below(self, entries: &[Entry; LANES], end: Entry) -> usize {
        let halves: [__m256i; 2] = transmute!(*entries);
        let mut others = 1 << LANES;
        for (half, entries) in halves.into_iter().enumerate() {
            // SAFETY: the features are present.
            others |= unsafe {
                let most = _mm256_max_epu32(entries, _mm256_set1_epi32(end as i32));
                _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(most, entries))) << (8 * half)
            };
        }
        others.trailing_zeros() as usize
    }

    #[inline(always)]
    fn strips_reaching(
        self,
        entries: &[[Entry; LANES]],
        reached: &[[u8; LANES]],
        needs: &[u8; STRETCH],
    ) -> u64 {
        let entries = entries.as_flattened().as_chunks::<8>().0;
        let reached = reached.as_flattened().as_chunks::<8>().0;
        // SAFETY: the features are present. A shift by 32 or more gives 0, so each strip is in one of the halves.
        unsafe {
            let needs = _mm256_broadcastsi128_si256(transmute!(*needs));
            let mut low = _mm256_setzero_si256();
            let mut high = _mm256_setzero_si256();
            for (&entries, &reached) in entries.iter().zip(reached) {
                let strips =
                    _mm256_srli_epi32::<{ (ROW_SHIFT + STRIP_ROWS.ilog2()) as i32 }>(transmute!(entries));
                // Only the lowest byte of each lane counts.
                let needs = _mm256_shuffle_epi8(needs, _mm256_srli_epi32::<2>(strips));
                let reached = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(transmute!(reached)));
                let reaches = _mm256_cmpeq_epi8(_mm256_max_epu8(reached, needs), reached);
                let bits = _mm256_and_si256(reaches, _mm256_set1_epi32(1));
                let in_high = _mm256_xor_si256(strips, _mm256_set1_epi32(32));
                low = _mm256_or_si256(low, _mm256_sllv_epi32(bits, strips));
                high = _mm256_or_si256(high, _mm256_sllv_epi32(bits, in_high));
            }
            let [a, b, c, d]: [u64; 4] = transmute!(_mm256_or_si256(
                _mm256_unpacklo_epi32(low, high),
                _mm256_unpackhi_epi32(low, high)
            ));
            a | b | c | d
        }
    }

    #[inline(always)]
    fn lessen(
        self,
        left: &mut [f32; STRETCH],
        peaks: &[u8; STRETCH],
        shares: &[f32; 16],
        weight: f32,
    ) -> [u8; STRETCH] {
        let mut needs = [0_u64; 2];
        let halves = left.as_chunks_mut::<8>().0.iter_mut().zip(peaks.as_chunks::<8>().0);
        for ((left, peaks), needs) in halves.zip(&mut needs) {
            // SAFETY: the features are present.
            unsafe {
                let peaks = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(transmute!(*peaks)));
                let bounds = _mm256_mul_ps(choose(shares, peaks), _mm256_set1_ps(weight));
                let rest = _mm256_max_ps(_mm256_sub_ps(transmute!(*left), bounds), _mm256_setzero_ps());
                *left = transmute!(rest);
                let [low, high]: [__m128i; 2] = transmute!(_mm256_cvtps_epi32(_mm256_ceil_ps(rest)));
                let words = _mm_packs_epi32(low, high);
                *needs = _mm_cvtsi128_si64(_mm_packus_epi16(words, words)) as u64;
            }
        }
        transmute!(needs)
    }

    #[inline(always)]
    fn strips_of_zeros(self, needs: &[u8; STRETCH]) -> u64 {
        // SAFETY: the features are present.
        unsafe {
            let quads = _mm_movemask_epi8(_mm_cmpeq_epi8(transmute!(*needs), _mm_setzero_si128()));
            _pdep_u64(quads as u64, 0x1111_1111_1111_1111) * 0xf
        }
    }

    #[inline(always)]
    fn has_at_least(self, sums: &[u8; 64], need: u8) -> bool {
        let [low, high]: [__m256i; 2] = transmute!(*sums);
        // SAFETY: the features are present.
        unsafe { at_least(_mm256_max_epu8(low, high), need) != 0 }
    }

    #[inline(always)]
    fn at_least(self, sums: &[u8; 64], need: u8) -> u64 {
        let [low, high]: [__m256i; 2] = transmute!(*sums);
        // SAFETY: the features are present.
        unsafe { u64::from(at_least(low, need)) | u64::from(at_least(high, need)) << 32 }
    }

    #[inline(always)]
    fn most(self, sums: &Sums) -> [u8; 64] {
        let [a, b, c, d]: [[__m256i; 2]; 4] = transmute!(sums.0);
        // SAFETY: the features are present.
        transmute!(unsafe {
            [
                _mm256_max_epu8(_mm256_max_epu8(a[0], b[0]), _mm256_max_epu8(c[0], d[0])),
                _mm256_max_epu8(_mm256_max_epu8(a[1], b[1]), _mm256_max_epu8(c[1], d[1])),
            ]
        })
    }

    #[inline(always)]
    fn look_up(self, classes: &[u8; 64], table: &Table) -> [u8; 64] {
        // SAFETY: the features are present.
        unsafe {
            let (table, low_bits) = (_mm256_broadcastsi128_si256(transmute!(*table)), _mm256_set1_epi8(15));
            let [low, high]: [__m256i; 2] = transmute!(*classes);
            transmute!([
                _mm256_shuffle_epi8(table, _mm256_and_si256(low, low_bits)),
                _mm256_shuffle_epi8(table, _mm256_and_si256(high, low_bits)),
            ])
        }
    }

    #[inline(always)]
    fn spread(self, Strip { kept, cells }: Strip<'_>) -> [u8; 64] {
        let [low, high]: &[[u8; 4]; 2] = transmute_ref!(kept);
        let later = &cells[u32::from_le_bytes(*low).count_ones() as usize..];
        // SAFETY: the features are present.
        transmute!(unsafe { [spread_half(low, cells), spread_half(high, later)] })
    }

    #[inline(always)]
    fn add(self, sums: &mut Sums, cells: &[u8; 64], table: &Table) {
        let bounds: [__m256i; 2] = transmute!(self.look_up(cells, table));
        let cells: [__m256i; 2] = transmute!(*cells);
        let mut quarters: [[__m256i; 2]; 4] = transmute!(sums.0);
        for half in 0..2 {
            for (quarter, sums) in quarters.iter_mut().enumerate() {
                // SAFETY: the features are present.
                unsafe {
                    // Taking the sign of 0 gives 0. So does shuffling by the last row's inverted bit.
                    let own = match quarter {
                        3 => {
                            _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(transmute!(*table)), cells[half])
                        }
                        _ => _mm256_sign_epi8(
                            bounds[half],
                            _mm256_and_si256(cells[half], _mm256_set1_epi8(0x10 << quarter)),
                        ),
                    };
                    sums[half] = _mm256_adds_epu8(sums[half], own);
                }
            }
        }
        sums.0 = transmute!(quarters);
    }
}

/// The value for the low four bits of each lane.
#[inline]
#[target_feature(enable = "avx2")]
fn choose(values: &[f32; 16], places: __m256i) -> __m256 {
    let [low, high]: [__m256; 2] = transmute!(*values);
    let is_high = _mm256_castsi256_ps(_mm256_slli_epi32::<28>(places));
    _mm256_blendv_ps(_mm256_permutevar8x32_ps(low, places), _mm256_permutevar8x32_ps(high, places), is_high)
}

#[inline]
#[target_feature(enable = "avx2")]
fn at_least(sums: __m256i, need: u8) -> u32 {
    _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_max_epu8(sums, _mm256_set1_epi8(need as i8)), sums)) as u32
}
