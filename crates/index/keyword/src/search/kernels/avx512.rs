//! The kernels for AVX-512.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{
    In, Kernels, LANES, Out, SOUGHT_AT_ONCE,
    avx2::{Avx2, QUAD_SHIFT, has_avx2},
};
use crate::{
    postings::{PEAKS_AT_ONCE, QUAD_ROWS},
    search::{
        route::SLOTS,
        window::{Shares, Table},
    },
};

pub fn has_avx512() -> bool {
    has_avx2()
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512vpopcntdq")
}

/// Made only after its features have been found. They include those of [`Avx2`].
#[derive(Clone, Copy)]
pub struct Avx512;

impl Kernels for Avx512 {
    type Bytes = __m512i;

    #[inline(always)]
    fn apart<T>(self, work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(
            enable = "avx2,bmi1,bmi2,popcnt,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,avx512vpopcntdq"
        )]
        fn run<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the features are present.
        unsafe { run(work) }
    }

    #[inline(always)]
    fn add_coarse(self, sums: &mut [__m512i; 8], cells: __m512i, tables: &[Table; 4]) {
        // SAFETY: the features are present.
        unsafe {
            let low = _mm512_and_si512(cells, _mm512_set1_epi8(15));
            let high = _mm512_and_si512(_mm512_srli_epi16::<4>(cells), _mm512_set1_epi8(15));
            for (row, &table) in tables.iter().enumerate() {
                let table = _mm512_broadcast_i32x4(transmute!(table));
                sums[row] = _mm512_adds_epu8(sums[row], _mm512_shuffle_epi8(table, low));
                sums[4 + row] = _mm512_adds_epu8(sums[4 + row], _mm512_shuffle_epi8(table, high));
            }
        }
    }

    #[inline(always)]
    fn add_full(self, sums: &mut [__m512i; 8], cells: [__m512i; 2], table: &Table) {
        // SAFETY: the features are present.
        unsafe {
            // The table four times over, and the same with zeros where an index lacks bit 4, and where it lacks bit 5.
            let all = _mm512_broadcast_i32x4(transmute!(*table));
            let tables =
                [all, _mm512_maskz_mov_epi64(0b1100_1100, all), _mm512_maskz_mov_epi64(0b1111_0000, all)];
            for (sums, cells) in sums.as_chunks_mut::<4>().0.iter_mut().zip(cells) {
                *sums = add_cells(*sums, cells, tables);
            }
        }
    }

    #[inline(always)]
    fn most(self, &[a, b, c, d, e, f, g, h]: &[__m512i; 8]) -> __m512i {
        // SAFETY: the features are present.
        unsafe {
            let low = _mm512_max_epu8(_mm512_max_epu8(a, b), _mm512_max_epu8(c, d));
            _mm512_max_epu8(low, _mm512_max_epu8(_mm512_max_epu8(e, f), _mm512_max_epu8(g, h)))
        }
    }

    #[inline(always)]
    fn at_least(self, sums: __m512i, need: u8) -> u64 {
        // SAFETY: the features are present.
        unsafe { _mm512_cmpge_epu8_mask(sums, _mm512_set1_epi8(need as i8)) }
    }

    #[inline(always)]
    fn offsets(self, rows: &[u32; LANES], first: u32) -> [u16; LANES] {
        // SAFETY: the features are present.
        transmute!(unsafe {
            _mm512_cvtepi32_epi16(_mm512_sub_epi32(transmute!(*rows), _mm512_set1_epi32(first as i32)))
        })
    }

    #[inline(always)]
    fn keep(
        self,
        (rows, tfs, bounds): In<'_>,
        first: u32,
        slots: &[u8; PEAKS_AT_ONCE],
        out: Out<'_>,
    ) -> usize {
        // SAFETY: the features are present.
        unsafe {
            let rows =
                _mm512_cvtusepi32_epi16(_mm512_sub_epi32(transmute!(*rows), _mm512_set1_epi32(first as i32)));
            // The high byte of each word picks the first quad's slot, which is 0.
            let quads = _mm512_zextsi256_si512(_mm256_srli_epi16::<QUAD_SHIFT>(rows));
            let slots = _mm512_castsi512_si256(_mm512_permutexvar_epi8(quads, transmute!(*slots)));
            let kept = _mm256_cmplt_epu16_mask(slots, _mm256_set1_epi16(SLOTS as i16));
            let within = _mm256_and_si256(rows, _mm256_set1_epi16(QUAD_ROWS as i16 - 1));
            let offsets = _mm256_or_si256(_mm256_slli_epi16::<QUAD_SHIFT>(slots), within);
            let (tfs, bounds) = (transmute!(tfs), transmute!(bounds));
            *out.offsets = transmute!(_mm256_mask_compress_epi16(offsets, kept, offsets));
            *out.tfs = transmute!(_mm_mask_compress_epi8(tfs, kept, tfs));
            *out.bounds = transmute!(_mm_mask_compress_epi8(bounds, kept, bounds));
            kept.count_ones() as usize
        }
    }

    #[inline(always)]
    fn pick(self, bytes: &[u8; 64], places: &[u8; 16]) -> [u8; 16] {
        // SAFETY: the features are present.
        transmute!(unsafe {
            let places = _mm512_zextsi128_si512(transmute!(*places));
            _mm512_castsi512_si128(_mm512_maskz_permutexvar_epi8(
                !_mm512_movepi8_mask(places),
                places,
                transmute!(*bytes),
            ))
        })
    }

    #[inline(always)]
    fn below(self, rows: &[u32; LANES], row: u32) -> usize {
        // SAFETY: the features are present.
        unsafe { _mm512_cmplt_epu32_mask(transmute!(*rows), _mm512_set1_epi32(row as i32)) }.count_ones()
            as usize
    }

    #[inline(always)]
    fn equal(self, offsets: &[u16; SOUGHT_AT_ONCE], sought: u16) -> u64 {
        let [low, high]: [__m512i; 2] = transmute!(*offsets);
        // SAFETY: the features are present.
        unsafe {
            let sought = _mm512_set1_epi16(sought as i16);
            u64::from(_mm512_cmpeq_epi16_mask(low, sought))
                | u64::from(_mm512_cmpeq_epi16_mask(high, sought)) << 32
        }
    }

    #[inline(always)]
    fn add_peaks(self, rest: &mut [f32; SLOTS], peaks: &[u8; SLOTS], shares: &Shares, weight: f32) {
        // SAFETY: the features are present.
        *rest = transmute!(unsafe {
            let shares = _mm512_permutexvar_ps(_mm512_cvtepu8_epi32(transmute!(*peaks)), transmute!(*shares));
            _mm512_fmadd_ps(shares, _mm512_set1_ps(weight), transmute!(*rest))
        });
    }

    #[inline(always)]
    fn whole_parts(self, values: &[f32; 16]) -> [u8; 16] {
        Avx2.whole_parts(values)
    }

    #[inline(always)]
    fn zeros(self, bytes: &[u8; 16]) -> u16 {
        Avx2.zeros(bytes)
    }

    #[inline(always)]
    fn look_up(self, table: &Table, places: &[u8; 16]) -> [u8; 16] {
        Avx2.look_up(table, places)
    }
}

/// Each of four shuffles reads a cell's class and one more of its bits, and finds 0 unless that row has the word.
/// That is twice as quick as adding under masks. From intrinsics, the compiler makes six shuffles.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn add_cells(sums: [__m512i; 4], cells: __m512i, tables: [__m512i; 3]) -> [__m512i; 4] {
    let ([mut a, mut b, mut c, mut d], [table, with_bit_4, with_bit_5]) = (sums, tables);
    let _bounds: __m512i;
    // SAFETY: it changes only the registers that it names.
    unsafe {
        std::arch::asm!(
            "vpermb {bounds}, {cells}, {with_bit_4}",
            "vpaddusb {a}, {a}, {bounds}",
            "vpermb {bounds}, {cells}, {with_bit_5}",
            "vpaddusb {b}, {b}, {bounds}",
            "vpshufb {bounds}, {table}, {cells}",
            "vpaddusb {d}, {d}, {bounds}",
            "vpermi2b {cells}, {zeros}, {table}",
            "vpaddusb {c}, {c}, {cells}",
            a = inout(zmm_reg) a,
            b = inout(zmm_reg) b,
            c = inout(zmm_reg) c,
            d = inout(zmm_reg) d,
            bounds = out(zmm_reg) _bounds,
            cells = inout(zmm_reg) cells => _,
            table = in(zmm_reg) table,
            with_bit_4 = in(zmm_reg) with_bit_4,
            with_bit_5 = in(zmm_reg) with_bit_5,
            zeros = in(zmm_reg) _mm512_setzero_si512(),
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    [a, b, c, d]
}
