//! The kernels for AVX-512.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{
    Kernels, LANES, Sums,
    avx2::{Avx2, has_avx2},
};
use crate::{
    postings::{BYTES_AHEAD, LARGE_TF, PackedQuad, QUAD, STRETCH, STRIP_ROWS, Strip},
    search::{
        stream::{Entry, ROW_SHIFT},
        window::{Table, Window},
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
    /// The table four times over, and the same with zeros where an index lacks bit 4, and where it lacks bit 5.
    type Adder = [__m512i; 3];

    const HOLDS_A_QUAD: bool = true;

    #[inline(always)]
    fn adder(self, table: &Table) -> Self::Adder {
        // SAFETY: the features are present.
        unsafe {
            let all = _mm512_broadcast_i32x4(transmute!(*table));
            [all, _mm512_maskz_mov_epi64(0b1100_1100, all), _mm512_maskz_mov_epi64(0b1111_0000, all)]
        }
    }

    #[inline(always)]
    fn add_quad<const STREAMS: bool>(
        self,
        sums: &mut [Sums; QUAD],
        quad: PackedQuad<'_>,
        table: &Self::Adder,
    ) {
        // SAFETY: the features are present.
        for (sums, cells) in sums.iter_mut().zip(unsafe { expand_quad::<STREAMS>(quad) }) {
            self.add(sums, &transmute!(cells), table);
        }
    }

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
    fn entries(self, rows: &[u32; LANES], tfs: &[u8; LANES], weight: f32, window: &Window) -> [Entry; LANES] {
        // SAFETY: the features are present.
        unsafe {
            let offsets = _mm512_sub_epi32(transmute!(*rows), _mm512_set1_epi32(window.base as i32));
            let zones = _mm512_srlv_epi32(offsets, _mm512_set1_epi32(window.zone_shift as i32));
            let is_exact = _mm_cmpneq_epu8_mask(transmute!(*tfs), _mm_set1_epi8(LARGE_TF as i8));
            let [low, high]: [__m512; 2] = transmute!(window.dampings);
            let dampings = _mm512_maskz_permutex2var_ps(is_exact, low, zones, high);
            let tfs = _mm512_cvtepi32_ps(_mm512_cvtepu8_epi32(transmute!(*tfs)));
            let shares = _mm512_mul_ps(tfs, _mm512_rcp14_ps(_mm512_add_ps(tfs, dampings)));
            // The reciprocal may be low by one part in 2^14, which is under 0.016 of a byte's unit.
            let scores = _mm512_fmadd_ps(shares, _mm512_set1_ps(weight), _mm512_set1_ps(1.02));
            let bounds = _mm512_min_epu32(_mm512_cvttps_epu32(scores), _mm512_set1_epi32(u8::MAX.into()));
            transmute!(_mm512_or_si512(_mm512_slli_epi32::<ROW_SHIFT>(offsets), bounds))
        }
    }

    #[inline(always)]
    fn leading_below(self, entries: &[Entry; LANES], end: Entry) -> usize {
        // SAFETY: the features are present.
        unsafe { _mm512_cmplt_epu32_mask(transmute!(*entries), _mm512_set1_epi32(end as i32)) }
            .trailing_ones() as usize
    }

    #[inline(always)]
    fn lessen(
        self,
        left: &mut [f32; STRETCH],
        peaks: &[u8; STRETCH],
        shares: &[f32; 16],
        weight: f32,
    ) -> [u8; STRETCH] {
        // SAFETY: the features are present.
        unsafe {
            let bounds = _mm512_permutexvar_ps(_mm512_cvtepu8_epi32(transmute!(*peaks)), transmute!(*shares));
            let rest = _mm512_fnmadd_ps(bounds, _mm512_set1_ps(weight), transmute!(*left));
            let rest = _mm512_max_ps(rest, _mm512_setzero_ps());
            *left = transmute!(rest);
            transmute!(_mm512_cvtepi32_epi8(_mm512_cvt_roundps_epi32::<
                { _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC },
            >(rest)))
        }
    }

    #[inline(always)]
    fn strips_of_zeros(self, needs: &[u8; STRETCH]) -> u64 {
        Avx2.strips_of_zeros(needs)
    }

    #[inline(always)]
    fn strips_reaching(
        self,
        entries: &[[Entry; LANES]],
        reached: &[[u8; LANES]],
        needs: &[u8; STRETCH],
    ) -> u64 {
        // SAFETY: the features are present. A shift by 32 or more gives 0, so each strip is in one of the halves.
        unsafe {
            let (needs, one) = (_mm512_cvtepu8_epi32(transmute!(*needs)), _mm512_set1_epi32(1));
            let (mut low, mut high) = (_mm512_setzero_si512(), _mm512_setzero_si512());
            for (&entries, &reached) in entries.iter().zip(reached) {
                let strips = _mm512_srli_epi32::<{ ROW_SHIFT + STRIP_ROWS.ilog2() }>(transmute!(entries));
                let needs = _mm512_permutexvar_epi32(_mm512_srli_epi32::<2>(strips), needs);
                let reaches = _mm512_cmpge_epu32_mask(_mm512_cvtepu8_epi32(transmute!(reached)), needs);
                let in_high = _mm512_xor_si512(strips, _mm512_set1_epi32(32));
                low = _mm512_mask_or_epi32(low, reaches, low, _mm512_sllv_epi32(one, strips));
                high = _mm512_mask_or_epi32(high, reaches, high, _mm512_sllv_epi32(one, in_high));
            }
            let pairs = _mm512_or_si512(_mm512_unpacklo_epi32(low, high), _mm512_unpackhi_epi32(low, high));
            _mm512_reduce_or_epi64(pairs) as u64
        }
    }

    #[inline(always)]
    fn most(self, sums: &Sums) -> [u8; 64] {
        let [a, b, c, d]: [__m512i; 4] = transmute!(sums.0);
        // SAFETY: the features are present.
        transmute!(unsafe { _mm512_max_epu8(_mm512_max_epu8(a, b), _mm512_max_epu8(c, d)) })
    }

    #[inline(always)]
    fn table(self, shares: &[f32; 16], weight: f32) -> Table {
        // SAFETY: the features are present. What is too large becomes the largest number, and then 255.
        unsafe {
            let scores = _mm512_fmadd_ps(transmute!(*shares), _mm512_set1_ps(weight), _mm512_set1_ps(1.001));
            transmute!(_mm512_maskz_cvtusepi32_epi8(!1, _mm512_cvttps_epu32(scores)))
        }
    }

    #[inline(always)]
    fn look_up(self, classes: &[u8; 64], table: &Table) -> [u8; 64] {
        // SAFETY: the features are present. Six bits choose among four copies of the table.
        unsafe {
            transmute!(_mm512_permutexvar_epi8(
                transmute!(*classes),
                _mm512_broadcast_i32x4(transmute!(*table))
            ))
        }
    }

    #[inline(always)]
    fn spread(self, strip: Strip<'_>) -> [u8; 64] {
        // SAFETY: the features are present.
        transmute!(unsafe { expand(strip) })
    }

    #[inline(always)]
    fn add(self, sums: &mut Sums, cells: &[u8; 64], table: &Self::Adder) {
        // SAFETY: the features are present.
        sums.0 = transmute!(unsafe { add_cells(transmute!(sums.0), transmute!(*cells), *table) });
    }

    #[inline(always)]
    fn at_least(self, sums: &[u8; 64], need: u8) -> u64 {
        // SAFETY: the features are present.
        unsafe { _mm512_cmpge_epu8_mask(transmute!(*sums), _mm512_set1_epi8(need as i8)) }
    }

    #[inline(always)]
    fn pick(self, picked: &mut [u8; 64], which: u64, cells: &[u8; 64], places: &[u8; 64]) {
        let (before, places, cells) = (transmute!(*picked), transmute!(*places), transmute!(*cells));
        // SAFETY: the features are present.
        *picked = transmute!(unsafe { _mm512_mask_permutexvar_epi8(before, which, places, cells) });
    }

    #[inline(always)]
    fn occupied(self, strips: &[[usize; 4]; 64]) -> u64 {
        let mut bits = 0;
        for (first, group) in (0..).step_by(16).zip(strips.as_chunks::<16>().0) {
            let mut words = 0;
            for (first, pair) in (0..).step_by(8).zip(group.as_chunks::<2>().0) {
                // SAFETY: the features are present.
                words |= u64::from(unsafe { _mm512_test_epi64_mask(transmute!(*pair), transmute!(*pair)) })
                    << first;
            }
            words |= words >> 2;
            // SAFETY: as above.
            bits |= unsafe { _pext_u64(words | words >> 1, 0x1111_1111_1111_1111) } << first;
        }
        bits
    }

    #[inline(always)]
    fn any_reaches(self, sums: &Sums, need: u8, rows: Option<&[usize; 4]>) -> bool {
        let Some(&rows) = rows else { return self.at_least(&self.most(sums), need) != 0 };
        let [a, b, c, d]: [u64; 4] = transmute!(rows);
        // SAFETY: the features are present.
        unsafe {
            let sums: [__m512i; 4] = transmute!(sums.0);
            let (low, high) = (_mm512_maskz_mov_epi8(a, sums[0]), _mm512_maskz_mov_epi8(c, sums[2]));
            let low = _mm512_mask_max_epu8(low, b, low, sums[1]);
            let high = _mm512_mask_max_epu8(high, d, high, sums[3]);
            self.at_least(&transmute!(_mm512_max_epu8(low, high)), need) != 0
        }
    }
}

/// The instruction waits for the last value of its destination, even when it keeps none of it. So here the
/// destination is the source, which the compiler would not see to.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2")]
fn expand(Strip { kept, cells }: Strip<'_>) -> __m512i {
    let mut cells: __m512i = transmute!(*cells);
    // SAFETY: it reads only `kept`, and changes only the registers that it names.
    unsafe {
        std::arch::asm!(
            "kmovq {mask}, [{kept}]",
            "vpexpandb {cells}{{{mask}}}{{z}}, {cells}",
            mask = out(kreg) _,
            kept = in(reg) kept,
            cells = inout(zmm_reg) cells,
            options(pure, readonly, nostack, preserves_flags),
        );
    }
    cells
}

/// The same for four strips. A sweep is bound by its number of instructions, and the compiler takes ten more.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
fn expand_quad<const STREAMS: bool>(PackedQuad(quad): PackedQuad<'_>) -> [__m512i; QUAD] {
    let (a, b, c, d);
    // SAFETY: three heads have at most 192 bits, so it reads only the quad. It changes only the registers that it names.
    unsafe {
        std::arch::asm!(
            "popcnt {one}, [{quad}]",
            "popcnt {two}, [{quad} + 8]",
            "popcnt {three}, [{quad} + 16]",
            "add {two}, {one}",
            "add {three}, {two}",
            "vmovdqu8 {a}, [{quad} + 32]",
            "kmovq {mask}, [{quad}]",
            "vpexpandb {a}{{{mask}}}{{z}}, {a}",
            "vmovdqu8 {b}, [{quad} + {one} + 32]",
            "kmovq {mask}, [{quad} + 8]",
            "vpexpandb {b}{{{mask}}}{{z}}, {b}",
            "vmovdqu8 {c}, [{quad} + {two} + 32]",
            "kmovq {mask}, [{quad} + 16]",
            "vpexpandb {c}{{{mask}}}{{z}}, {c}",
            "vmovdqu8 {d}, [{quad} + {three} + 32]",
            "kmovq {mask}, [{quad} + 24]",
            "vpexpandb {d}{{{mask}}}{{z}}, {d}",
            ".if {streams}",
            "prefetcht0 [{quad} + {ahead}]",
            "prefetcht0 [{quad} + {one} + 32 + {ahead}]",
            "prefetcht0 [{quad} + {three} + 32 + {ahead}]",
            ".endif",
            quad = in(reg) quad,
            one = out(reg) _,
            two = out(reg) _,
            three = out(reg) _,
            mask = out(kreg) _,
            a = out(zmm_reg) a,
            b = out(zmm_reg) b,
            c = out(zmm_reg) c,
            d = out(zmm_reg) d,
            streams = const STREAMS as u8,
            ahead = const BYTES_AHEAD,
            options(pure, readonly, nostack),
        );
    }
    [a, b, c, d]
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
