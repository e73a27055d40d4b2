//! The kernels in AVX2 and AVX-512. Loads are checked conversions of arrays, so none can stray.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{BLOCK_CELLS, BLOCK_TOKENS, CellQuads, ROW_STEP, TokenPairs, portable, prefetch, rows_ahead};

#[target_feature(enable = "avx2,popcnt")]
pub fn run<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx2")]
pub fn row_dots(query: &[i16], plane: &[u8], rows: &[u32], dots: &mut [i32]) {
    let (width, steps) = (query.len(), query.as_chunks::<ROW_STEP>().0);
    let bytes = |row: u32| &plane[row as usize * width..][..width];
    let mut ahead = rows.iter().skip(rows_ahead(width));
    let (fours, rest) = dots.as_chunks_mut::<4>();
    for (dots, four) in fours.iter_mut().zip(rows.as_chunks::<4>().0) {
        let mut sums = [_mm256_setzero_si256(); 4];
        let mut own: [&[[u8; ROW_STEP]]; 4] = [&[]; 4];
        for (own, &row) in own.iter_mut().zip(four) {
            *own = &bytes(row).as_chunks().0[..steps.len()];
            if let Some(&next) = ahead.next() {
                prefetch(bytes(next));
            }
        }
        for (step, &query) in steps.iter().enumerate() {
            for (sum, own) in sums.iter_mut().zip(own) {
                let widened = _mm256_cvtepi8_epi16(transmute!(own[step]));
                *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(widened, transmute!(query)));
            }
        }
        let halves =
            _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
        *dots =
            transmute!(_mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256::<1>(halves)));
    }
    portable::row_dots(query, plane, &rows[fours.len() * 4..], rest);
}

#[target_feature(enable = "avx2")]
pub fn cell_scores<const N: usize>(
    rows: [&[[u8; 4]]; N],
    cells: &[CellQuads],
    scales: &[f32],
    out: &mut [f32],
) {
    const HALF: usize = BLOCK_CELLS / 2;
    let (steps, ones) = (rows[0].len(), _mm256_set1_epi16(1));
    let rows = rows.map(|row| &row[..steps]);
    for (half, &half_scales) in scales.as_chunks::<HALF>().0.iter().enumerate() {
        let mut sums = [_mm256_setzero_si256(); N];
        for (step, quads) in cells[half / 2 * steps..][..steps].iter().enumerate() {
            let centroids: __m256i = transmute!(quads.as_chunks::<HALF>().0[half % 2]);
            let sizes = _mm256_abs_epi8(centroids);
            for (sum, row) in sums.iter_mut().zip(rows) {
                // The multiplier wants one side unsigned, so the centroids' signs move to the row.
                let signed = _mm256_sign_epi8(_mm256_set1_epi32(transmute!(row[step])), centroids);
                *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(_mm256_maddubs_epi16(sizes, signed), ones));
            }
        }
        for (row, sum) in sums.into_iter().enumerate() {
            let scores: [f32; HALF] =
                transmute!(_mm256_mul_ps(_mm256_cvtepi32_ps(sum), transmute!(half_scales)));
            out[row * scales.len() + half * HALF..][..HALF].copy_from_slice(&scores);
        }
    }
}

#[target_feature(enable = "avx512f,avx512vnni")]
pub fn cell_scores_vnni<const N: usize>(
    rows: [&[[u8; 4]]; N],
    cells: &[CellQuads],
    scales: &[f32],
    out: &mut [f32],
) {
    let steps = rows[0].len();
    let rows = rows.map(|row| &row[..steps]);
    // Adding 128 makes the centroids unsigned, and adds 128 times the row's sum to each product.
    let excess = rows.map(|row| 128 * row.as_flattened().iter().map(|&v| i32::from(v as i8)).sum::<i32>());
    for (block, &block_scales) in scales.as_chunks::<BLOCK_CELLS>().0.iter().enumerate() {
        let mut sums = [_mm512_setzero_si512(); N];
        for (sum, excess) in sums.iter_mut().zip(excess) {
            *sum = _mm512_set1_epi32(-excess);
        }
        for (step, &quads) in cells[block * steps..][..steps].iter().enumerate() {
            let centroids = _mm512_xor_si512(transmute!(quads), _mm512_set1_epi8(i8::MIN));
            for (sum, row) in sums.iter_mut().zip(rows) {
                *sum = _mm512_dpbusd_epi32(*sum, centroids, _mm512_set1_epi32(transmute!(row[step])));
            }
        }
        for (row, sum) in sums.into_iter().enumerate() {
            let scores: [f32; BLOCK_CELLS] =
                transmute!(_mm512_mul_ps(_mm512_cvtepi32_ps(sum), transmute!(block_scales)));
            out[row * scales.len() + block * BLOCK_CELLS..][..BLOCK_CELLS].copy_from_slice(&scores);
        }
    }
}

#[target_feature(enable = "avx2")]
pub fn best_dots(query: &[TokenPairs], tokens: &[[i16; 2]], scales: &[f32]) -> [f32; BLOCK_TOKENS] {
    let mut best = _mm256_set1_ps(f32::NEG_INFINITY);
    for (token, &scale) in tokens.chunks_exact(query.len()).zip(scales) {
        let mut dots = _mm256_setzero_si256();
        for (&own, &pairs) in token.iter().zip(query) {
            dots = _mm256_add_epi32(
                dots,
                _mm256_madd_epi16(_mm256_set1_epi32(transmute!(own)), transmute!(pairs)),
            );
        }
        best = _mm256_max_ps(best, _mm256_mul_ps(_mm256_cvtepi32_ps(dots), _mm256_set1_ps(scale)));
    }
    transmute!(best)
}
