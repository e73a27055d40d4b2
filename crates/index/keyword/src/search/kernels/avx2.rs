//! The kernels for AVX2.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{In, Kernels, LANES, Out, SOUGHT_AT_ONCE};
use crate::{
    postings::{PEAKS_AT_ONCE, QUAD_ROWS},
    search::{
        route::SLOTS,
        window::{Shares, Table},
    },
    shuffles::packing,
};

pub const QUAD_SHIFT: i32 = QUAD_ROWS.ilog2() as i32;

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
    type Bytes = __m256i;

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
    fn add_coarse(self, sums: &mut [__m256i; 8], cells: __m256i, tables: &[Table; 4]) {
        // SAFETY: the features are present.
        unsafe {
            let low = _mm256_and_si256(cells, _mm256_set1_epi8(15));
            let high = _mm256_and_si256(_mm256_srli_epi16::<4>(cells), _mm256_set1_epi8(15));
            for (row, &table) in tables.iter().enumerate() {
                let table = _mm256_broadcastsi128_si256(transmute!(table));
                sums[row] = _mm256_adds_epu8(sums[row], _mm256_shuffle_epi8(table, low));
                sums[4 + row] = _mm256_adds_epu8(sums[4 + row], _mm256_shuffle_epi8(table, high));
            }
        }
    }

    #[inline(always)]
    fn add_full(self, sums: &mut [__m256i; 8], cells: [__m256i; 2], table: &Table) {
        for (sums, cells) in sums.as_chunks_mut::<4>().0.iter_mut().zip(cells) {
            // SAFETY: the features are present.
            unsafe {
                let table = _mm256_broadcastsi128_si256(transmute!(*table));
                let bounds = _mm256_shuffle_epi8(table, _mm256_and_si256(cells, _mm256_set1_epi8(15)));
                for (row, sums) in sums.iter_mut().enumerate() {
                    // Taking the sign of 0 gives 0. So does shuffling by the last row's inverted bit.
                    let own = match row {
                        3 => _mm256_shuffle_epi8(table, cells),
                        _ => _mm256_sign_epi8(bounds, _mm256_and_si256(cells, _mm256_set1_epi8(0x10 << row))),
                    };
                    *sums = _mm256_adds_epu8(*sums, own);
                }
            }
        }
    }

    #[inline(always)]
    fn most(self, &[a, b, c, d, e, f, g, h]: &[__m256i; 8]) -> __m256i {
        // SAFETY: the features are present.
        unsafe {
            let low = _mm256_max_epu8(_mm256_max_epu8(a, b), _mm256_max_epu8(c, d));
            _mm256_max_epu8(low, _mm256_max_epu8(_mm256_max_epu8(e, f), _mm256_max_epu8(g, h)))
        }
    }

    #[inline(always)]
    fn at_least(self, sums: __m256i, need: u8) -> u64 {
        // SAFETY: the features are present.
        let bits = unsafe {
            _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_max_epu8(sums, _mm256_set1_epi8(need as i8)), sums))
        };
        (bits as u32).into()
    }

    #[inline(always)]
    fn offsets(self, rows: &[u32; LANES], first: u32) -> [u16; LANES] {
        let [a, b, c, d]: [__m256i; 4] = transmute!(*rows);
        // SAFETY: the features are present.
        transmute!(unsafe {
            let first = _mm256_set1_epi32(first as i32);
            let early = _mm256_packus_epi32(_mm256_sub_epi32(a, first), _mm256_sub_epi32(b, first));
            let late = _mm256_packus_epi32(_mm256_sub_epi32(c, first), _mm256_sub_epi32(d, first));
            [
                _mm256_permute4x64_epi64::<0b11_01_10_00>(early),
                _mm256_permute4x64_epi64::<0b11_01_10_00>(late),
            ]
        })
    }

    #[inline(always)]
    fn bounds(self, table: &Table, tfs: [u8; LANES]) -> [u8; LANES] {
        // SAFETY: the features are present.
        transmute!(unsafe {
            let table = _mm256_broadcastsi128_si256(transmute!(*table));
            _mm256_shuffle_epi8(table, _mm256_min_epu8(transmute!(tfs), _mm256_set1_epi8(15)))
        })
    }

    #[inline(always)]
    fn keep(self, (rows, tfs): In<'_>, first: u32, slots: &[u8; PEAKS_AT_ONCE]) -> (Out, usize) {
        let (rows, tfs): ([[__m256i; 2]; 2], [__m128i; 2]) = (transmute!(*rows), transmute!(tfs));
        let (mut out, mut count) = (([0; LANES], [0; LANES]), 0);
        for ([low, high], tfs) in rows.into_iter().zip(tfs) {
            // SAFETY: the features are present.
            unsafe {
                let (first, most) = (_mm256_set1_epi32(first as i32), _mm256_set1_epi32(u16::MAX.into()));
                let low = _mm256_min_epu32(_mm256_sub_epi32(low, first), most);
                let high = _mm256_min_epu32(_mm256_sub_epi32(high, first), most);
                let rows = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi32(low, high));
                let [low, high]: [__m128i; 2] = transmute!(_mm256_srli_epi16::<QUAD_SHIFT>(rows));
                let slots: __m128i = transmute!(self.pick(slots, &transmute!(_mm_packus_epi16(low, high))));
                let offsets: [__m128i; 2] = transmute!(_mm256_or_si256(
                    _mm256_slli_epi16::<QUAD_SHIFT>(_mm256_cvtepu8_epi16(slots)),
                    _mm256_and_si256(rows, _mm256_set1_epi16(QUAD_ROWS as i16 - 1)),
                ));
                let (kept, tfs) =
                    ((!_mm_movemask_epi8(slots)).to_le_bytes(), [tfs, _mm_srli_si128::<8>(tfs)]);
                for half in 0..2 {
                    let twice = _mm_add_epi8(packing(kept[half]), packing(kept[half]));
                    let words = _mm_unpacklo_epi8(twice, _mm_add_epi8(twice, _mm_set1_epi8(1)));
                    let offsets: [u16; 8] = transmute!(_mm_shuffle_epi8(offsets[half], words));
                    let [tfs, _]: [[u8; 8]; 2] = transmute!(_mm_shuffle_epi8(tfs[half], packing(kept[half])));
                    out.0[count..][..8].copy_from_slice(&offsets);
                    out.1[count..][..8].copy_from_slice(&tfs);
                    count += kept[half].count_ones() as usize;
                }
            }
        }
        (out, count)
    }

    #[inline(always)]
    fn pick(self, bytes: &[u8; 64], places: &[u8; 16]) -> [u8; 16] {
        let [a, b, c, d]: [__m128i; 4] = transmute!(*bytes);
        // SAFETY: the features are present.
        transmute!(unsafe {
            let places: __m128i = transmute!(*places);
            let (is_odd, is_late) = (_mm_slli_epi16::<3>(places), _mm_slli_epi16::<2>(places));
            let early = _mm_blendv_epi8(_mm_shuffle_epi8(a, places), _mm_shuffle_epi8(b, places), is_odd);
            let late = _mm_blendv_epi8(_mm_shuffle_epi8(c, places), _mm_shuffle_epi8(d, places), is_odd);
            _mm_blendv_epi8(early, late, is_late)
        })
    }

    #[inline(always)]
    fn below(self, rows: &[u32; LANES], row: u32) -> usize {
        let rows: [__m256i; 4] = transmute!(*rows);
        // SAFETY: the features are present.
        unsafe {
            let (row, mut reach) = (_mm256_set1_epi32(row as i32), rows);
            for own in &mut reach {
                *own = _mm256_cmpeq_epi32(_mm256_min_epu32(*own, row), row);
            }
            let [a, b, c, d] = reach;
            _mm256_movemask_epi8(_mm256_packs_epi16(_mm256_packs_epi32(a, b), _mm256_packs_epi32(c, d)))
                .count_zeros() as usize
        }
    }

    #[inline(always)]
    fn equal(self, offsets: &[u16; SOUGHT_AT_ONCE], sought: u16) -> u64 {
        let (halves, mut bits): ([[__m256i; 2]; 2], _) = (transmute!(*offsets), [0; 2]);
        for ([low, high], bits) in halves.into_iter().zip(&mut bits) {
            // SAFETY: the features are present.
            *bits = unsafe {
                let sought = _mm256_set1_epi16(sought as i16);
                let both =
                    _mm256_packs_epi16(_mm256_cmpeq_epi16(low, sought), _mm256_cmpeq_epi16(high, sought));
                _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(both))
            };
        }
        transmute!(bits)
    }

    #[inline(always)]
    fn add_peaks(self, rest: &mut [f32; SLOTS], peaks: &[u8; SLOTS], shares: &Shares, weight: f32) {
        let [low, high]: [__m256; 2] = transmute!(*shares);
        for (rest, &peaks) in rest.as_chunks_mut::<8>().0.iter_mut().zip(peaks.as_chunks::<8>().0) {
            // SAFETY: the features are present.
            *rest = transmute!(unsafe {
                let peaks = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(transmute!(peaks)));
                let is_high = _mm256_castsi256_ps(_mm256_slli_epi32::<28>(peaks));
                let (low, high) =
                    (_mm256_permutevar8x32_ps(low, peaks), _mm256_permutevar8x32_ps(high, peaks));
                let bounds = _mm256_mul_ps(_mm256_blendv_ps(low, high, is_high), _mm256_set1_ps(weight));
                _mm256_add_ps(transmute!(*rest), bounds)
            });
        }
    }

    #[inline(always)]
    fn whole_parts(self, values: &[f32; 16]) -> [u8; 16] {
        let [low, high]: [__m256; 2] = transmute!(*values);
        // SAFETY: the features are present. What is too far below 0 becomes the least number, and then 0.
        transmute!(unsafe {
            let words = _mm256_packs_epi32(_mm256_cvttps_epi32(low), _mm256_cvttps_epi32(high));
            let [low, high]: [__m128i; 2] = transmute!(_mm256_permute4x64_epi64::<0b11_01_10_00>(words));
            _mm_packus_epi16(low, high)
        })
    }

    #[inline(always)]
    fn zeros(self, bytes: &[u8; 16]) -> u16 {
        // SAFETY: the features are present.
        unsafe { _mm_movemask_epi8(_mm_cmpeq_epi8(transmute!(*bytes), _mm_setzero_si128())) as u16 }
    }

    #[inline(always)]
    fn look_up(self, table: &Table, places: &[u8; 16]) -> [u8; 16] {
        // SAFETY: the features are present.
        transmute!(unsafe { _mm_shuffle_epi8(transmute!(*table), transmute!(*places)) })
    }
}
