//! The kernels for AVX-512.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{
    In, Kernels, LANES, Out, SOUGHT_AT_ONCE,
    avx2::{Avx2, QUAD_SHIFT, has_avx2},
};
use crate::{
    postings::{BLOCK, Blocks, PEAKS_AT_ONCE, QUAD_ROWS, dealt},
    search::{
        route::{NOWHERE, SLOTS},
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

/// Each lane's place.
const COUNTING: [u8; 64] = {
    let (mut places, mut place) = ([0; 64], 0);
    while place < places.len() {
        (places[place], place) = (place as u8, place + 1);
    }
    places
};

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
            // This shuffle reads six bits, and the table comes four times over, so the other cell needs no masking.
            let high = _mm512_srli_epi16::<4>(cells);
            for (row, &table) in tables.iter().enumerate() {
                let table = _mm512_broadcast_i32x4(transmute!(table));
                sums[row] = _mm512_adds_epu8(sums[row], _mm512_permutexvar_epi8(cells, table));
                sums[4 + row] = _mm512_adds_epu8(sums[4 + row], _mm512_permutexvar_epi8(high, table));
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
    fn places(self, bits: u64) -> [u8; SLOTS] {
        // SAFETY: the features are present.
        transmute!(unsafe {
            _mm512_castsi512_si128(_mm512_mask_compress_epi8(
                transmute!([NOWHERE; 64]),
                bits,
                transmute!(COUNTING),
            ))
        })
    }

    #[inline(always)]
    fn ranks(self, bits: u64) -> [u8; 64] {
        // SAFETY: the features are present.
        transmute!(unsafe { _mm512_mask_expand_epi8(transmute!([NOWHERE; 64]), bits, transmute!(COUNTING)) })
    }

    #[inline(always)]
    fn filled(self, words: &[u64; 8]) -> u8 {
        // SAFETY: the features are present.
        unsafe { _mm512_test_epi64_mask(transmute!(*words), transmute!(*words)) }
    }

    #[inline(always)]
    fn unpack(self, blocks: &Blocks<'_>, block: usize, rows: &mut [u32; BLOCK]) {
        match blocks.dealable(block) {
            // SAFETY: the features are present.
            Some(block) => unsafe { dealt::unpack_in_order(block, rows) },
            None => apart!(self, _ = blocks.unpack(block, rows)),
        }
    }

    #[inline(always)]
    fn offsets(self, rows: &[u32; LANES], first: u32) -> [u16; LANES] {
        // SAFETY: the features are present.
        transmute!(unsafe {
            _mm512_sub_epi16(low_halves(transmute!(*rows)), _mm512_set1_epi16(first as i16))
        })
    }

    #[inline(always)]
    fn bounds(self, table: &Table, tfs: [u8; LANES]) -> [u8; LANES] {
        Avx2.bounds(table, tfs)
    }

    #[inline(always)]
    fn keep(self, (rows, tfs): In<'_>, first: u32, slots: &[u8; PEAKS_AT_ONCE]) -> (Out, usize) {
        let [low, high]: [__m512i; 2] = transmute!(*rows);
        // SAFETY: the features are present.
        unsafe {
            let most = _mm512_set1_epi32(first.saturating_add(u16::MAX.into()) as i32);
            let rows = low_halves([_mm512_min_epu32(low, most), _mm512_min_epu32(high, most)]);
            let rows = _mm512_sub_epi16(rows, _mm512_set1_epi16(first as i16));
            // The high byte of each word picks the first quad's slot, which is 0.
            let slots =
                _mm512_permutexvar_epi8(_mm512_srli_epi16::<{ QUAD_SHIFT as u32 }>(rows), transmute!(*slots));
            let kept = _mm512_cmplt_epu16_mask(slots, _mm512_set1_epi16(SLOTS as i16));
            let within = _mm512_and_si512(rows, _mm512_set1_epi16(QUAD_ROWS as i16 - 1));
            let offsets = _mm512_or_si512(_mm512_slli_epi16::<{ QUAD_SHIFT as u32 }>(slots), within);
            let tfs = transmute!(tfs);
            let offsets = transmute!(_mm512_mask_compress_epi16(offsets, kept, offsets));
            ((offsets, transmute!(_mm256_mask_compress_epi8(tfs, kept, tfs))), kept.count_ones() as usize)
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
        let [low, high]: [__m512i; 2] = transmute!(*rows);
        // SAFETY: the features are present.
        unsafe {
            let row = _mm512_set1_epi32(row as i32);
            let (low, high) = (_mm512_cmplt_epu32_mask(low, row), _mm512_cmplt_epu32_mask(high, row));
            _mm512_kunpackw(high.into(), low.into()).count_ones() as usize
        }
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
    fn line(self, values: &[f32; 16], slope: f32, offset: f32) -> [u8; 16] {
        // SAFETY: the features are present.
        transmute!(unsafe {
            let values = _mm512_fmadd_ps(transmute!(*values), _mm512_set1_ps(slope), _mm512_set1_ps(offset));
            _mm512_cvtepi32_epi8(_mm512_cvttps_epi32(_mm512_max_ps(values, _mm512_setzero_ps())))
        })
    }

    #[inline(always)]
    fn table(self, shares: &Shares, weight: f32) -> Table {
        // SAFETY: the features are present. What is too large for a whole number becomes the greatest.
        transmute!(unsafe {
            let above =
                _mm512_maskz_fmadd_ps(!1, transmute!(*shares), _mm512_set1_ps(weight), _mm512_set1_ps(1.001));
            _mm512_cvtusepi32_epi8(_mm512_cvttps_epu32(above))
        })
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

/// The low 16 bits of each number.
#[inline]
#[target_feature(enable = "avx512bw")]
fn low_halves([early, late]: [__m512i; 2]) -> __m512i {
    let places: [u16; LANES] = std::array::from_fn(|lane| 2 * lane as u16);
    _mm512_permutex2var_epi16(early, transmute!(places), late)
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
