//! The test of sketches in AVX2 and AVX-512. A register holds 64 dimensions of two rows, or of four.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{
    Blocks, SKETCH_DIMS, SketchQuery,
    screen::{BLOCK_ROWS, drive},
};

type Starts = [*const u8; BLOCK_ROWS];

/// Calls [`drive`] with a kernel, whose loops vanish for the commonest width.
macro_rules! drive_with {
    ($reached:ident, $query:ident, $planes:ident, $blocks:ident, $bar:ident, $pass:ident) => {
        match &$query.values[..] {
            &[step] => {
                // SAFETY: the caller has the instructions, and `drive` gives the starts of sketches of this width.
                let reached = |starts| unsafe { $reached(&[step], $query.offset, starts, $bar) };
                drive(SKETCH_DIMS / 4 + 2, $planes, $blocks, reached, $pass)
            }
            steps => {
                // SAFETY: as above.
                let reached = |starts| unsafe { $reached(steps, $query.offset, starts, $bar) };
                drive($query.sketch_bytes(), $planes, $blocks, reached, $pass)
            }
        }
    };
}

#[target_feature(enable = "avx2,popcnt,bmi1")]
pub fn avx2(query: &SketchQuery, planes: &[&[u8]], blocks: &Blocks, bar: f32, pass: impl FnMut(u32, u32)) {
    drive_with!(reached_avx2, query, planes, blocks, bar, pass)
}

#[target_feature(enable = "avx512f,avx512vnni,popcnt,bmi1")]
pub fn vnni(query: &SketchQuery, planes: &[&[u8]], blocks: &Blocks, bar: f32, pass: impl FnMut(u32, u32)) {
    drive_with!(reached_vnni, query, planes, blocks, bar, pass)
}

/// # Safety
/// The processor must have AVX2, and each start must be that of a sketch with as many steps as the query.
#[inline(always)]
unsafe fn reached_avx2(steps: &[[i8; SKETCH_DIMS]], offset: i32, starts: Starts, bar: f32) -> u32 {
    let mut bits = 0;
    for (half, starts) in starts.as_chunks::<8>().0.iter().enumerate() {
        // SAFETY: the caller vouches for the instructions, and every load is within a sketch.
        bits |= unsafe {
            let (threes, ones) = (_mm256_set1_epi8(3), _mm256_set1_epi16(1));
            let mut sums = [_mm256_setzero_si256(); 4];
            for (step, values) in steps.iter().enumerate() {
                let quarters: [__m128i; 4] = transmute!(*values);
                for (pair, sum) in sums.iter_mut().enumerate() {
                    let (low, high) = (starts[pair].add(16 * step), starts[pair + 4].add(16 * step));
                    let mut codes = _mm256_loadu2_m128i(high.cast(), low.cast());
                    let mut dots = _mm256_setzero_si256();
                    for quarter in quarters {
                        let values = _mm256_broadcastsi128_si256(quarter);
                        let products = _mm256_maddubs_epi16(_mm256_and_si256(codes, threes), values);
                        (dots, codes) = (_mm256_add_epi16(dots, products), _mm256_srli_epi16::<2>(codes));
                    }
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(dots, ones));
                }
            }
            let dots =
                _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
            // The factors are the upper halves of the sketches' last four bytes.
            let ends = starts.map(|start| start.add(16 * steps.len() - 2).cast::<u32>().read_unaligned());
            let factors =
                _mm256_castsi256_ps(_mm256_and_si256(transmute!(ends), _mm256_set1_epi32(-1 << 16)));
            let dots = _mm256_cvtepi32_ps(_mm256_add_epi32(dots, _mm256_set1_epi32(offset)));
            _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(_mm256_mul_ps(dots, factors), _mm256_set1_ps(bar)))
        } << (8 * half);
    }
    bits as u32
}

/// Sixteen bytes from `offset` on, of rows `first`, `first + 4`, `first + 8` and `first + 12`.
///
/// # Safety
/// The processor must have AVX-512, and the bytes must be readable.
#[inline(always)]
unsafe fn four_rows(starts: &Starts, first: usize, offset: usize) -> __m512i {
    // SAFETY: the caller vouches for both.
    unsafe {
        let rows = _mm512_castsi128_si512(_mm_loadu_si128(starts[first].add(offset).cast()));
        let rows = _mm512_inserti32x4::<1>(rows, _mm_loadu_si128(starts[first + 4].add(offset).cast()));
        let rows = _mm512_inserti32x4::<2>(rows, _mm_loadu_si128(starts[first + 8].add(offset).cast()));
        _mm512_inserti32x4::<3>(rows, _mm_loadu_si128(starts[first + 12].add(offset).cast()))
    }
}

/// # Safety
/// The processor must have AVX-512 with VNNI, and each start must be that of a sketch with as many steps as the query.
#[inline(always)]
unsafe fn reached_vnni(steps: &[[i8; SKETCH_DIMS]], offset: i32, starts: Starts, bar: f32) -> u32 {
    // SAFETY: the caller vouches for the instructions, and every load is within a sketch.
    unsafe {
        let (threes, mut sums) = (_mm512_set1_epi8(3), [_mm512_setzero_si512(); 4]);
        for (step, values) in steps.iter().enumerate() {
            let quarters: [__m128i; 4] = transmute!(*values);
            for (first, sum) in sums.iter_mut().enumerate() {
                let mut codes = four_rows(&starts, first, 16 * step);
                for quarter in quarters {
                    *sum = _mm512_dpbusd_epi32(
                        *sum,
                        _mm512_and_si512(codes, threes),
                        _mm512_broadcast_i32x4(quarter),
                    );
                    codes = _mm512_srli_epi32::<2>(codes);
                }
            }
        }
        // Adding up each row's four lanes leaves the rows in order.
        let [a, b, c, d] = sums;
        let ab = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let cd = _mm512_add_epi32(_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
        let dots = _mm512_add_epi32(_mm512_unpacklo_epi64(ab, cd), _mm512_unpackhi_epi64(ab, cd));
        // The factors are the upper halves of the sketches' last four bytes.
        let end = 16 * steps.len() - 14;
        let ab = _mm512_unpackhi_epi32(four_rows(&starts, 0, end), four_rows(&starts, 1, end));
        let cd = _mm512_unpackhi_epi32(four_rows(&starts, 2, end), four_rows(&starts, 3, end));
        let factors = _mm512_and_si512(_mm512_unpackhi_epi64(ab, cd), _mm512_set1_epi32(-1 << 16));
        let dots = _mm512_cvtepi32_ps(_mm512_add_epi32(dots, _mm512_set1_epi32(offset)));
        _mm512_cmp_ps_mask::<_CMP_GE_OQ>(
            _mm512_mul_ps(dots, _mm512_castsi512_ps(factors)),
            _mm512_set1_ps(bar),
        )
        .into()
    }
}
