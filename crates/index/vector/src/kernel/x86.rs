//! The kernels in AVX2 and AVX-512.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{BLOCK_CELLS, CACHE_LINE, CellQuads, ROW_STEP, RowBatch, portable, rows_ahead};

#[target_feature(enable = "avx2,popcnt,bmi1")]
pub fn run<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx2")]
pub fn row_dots(query: &[i16], plane: &[u8], rows: &[u32], dots: &mut [i32]) {
    // Short rows spend much of their time on the loop itself, unless its length is known.
    match query.len() {
        64 => row_dots_of::<64>(query, plane, rows, dots),
        128 => row_dots_of::<128>(query, plane, rows, dots),
        _ => row_dots_of::<0>(query, plane, rows, dots),
    }
}

/// `WIDTH` is the query's length, or zero to read that at run time.
#[target_feature(enable = "avx2")]
fn row_dots_of<const WIDTH: usize>(query: &[i16], plane: &[u8], rows: &[u32], dots: &mut [i32]) {
    let width = if WIDTH == 0 { query.len() } else { WIDTH };
    let steps = query[..width].as_chunks::<ROW_STEP>().0;
    let rows_needed = rows[..dots.len()].iter().copied().max().map_or(0, |last| last as usize + 1);
    assert!(rows_needed * width <= plane.len());
    let start = |row: u32| plane.as_ptr().wrapping_add(row as usize * width);

    let mut ahead = rows.get(rows_ahead(width)..).unwrap_or_default().as_chunks::<4>().0.iter();
    let (fours, rest) = dots.as_chunks_mut::<4>();
    for (dots, four) in fours.iter_mut().zip(rows.as_chunks::<4>().0) {
        if let Some(next) = ahead.next() {
            for &row in next {
                for line in 0..width.div_ceil(CACHE_LINE) {
                    tidemark_segment::prefetch(start(row).wrapping_add(line * CACHE_LINE));
                }
            }
        }
        let mut sums = [_mm256_setzero_si256(); 4];
        for (step, &query) in steps.iter().enumerate() {
            for (sum, &row) in sums.iter_mut().zip(four) {
                // SAFETY: these bytes are within the row, and the assertion put every scored row in the plane.
                let bytes = unsafe { _mm_loadu_si128(start(row).add(step * ROW_STEP).cast()) };
                *sum =
                    _mm256_add_epi32(*sum, _mm256_madd_epi16(_mm256_cvtepi8_epi16(bytes), transmute!(query)));
            }
        }
        let halves =
            _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
        *dots =
            transmute!(_mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256::<1>(halves)));
    }
    portable::row_dots(query, plane, &rows[fours.len() * 4..], rest);
}

#[target_feature(enable = "avx512f,popcnt")]
pub fn list_bits((firsts, masks): (&[u32], &[u32]), list: Option<&[u32]>, rows: &mut Vec<u32>) {
    const LANES: u32 = 16;
    let mut length = rows.len();
    rows.resize(
        length + masks.iter().map(|bits| bits.count_ones() as usize).sum::<usize>() + LANES as usize,
        0,
    );
    let lanes: __m512i = transmute!(std::array::from_fn::<u32, { LANES as usize }, _>(|lane| lane as u32));
    for (&first, &mask) in firsts.iter().zip(masks) {
        let end = first as usize + (u32::BITS - mask.leading_zeros()) as usize;
        assert!(list.is_none_or(|list| end <= list.len()));
        for shift in [0, LANES] {
            let bits = (mask >> shift) as u16;
            // A half with no rows is read from the other's place, or it would wait for a line that nobody asked for.
            let first = first + if bits == 0 { 0 } else { shift };
            let all = match list {
                // SAFETY: the assertion put every place that has a bit in the list.
                Some(list) => unsafe {
                    _mm512_maskz_loadu_epi32(bits, list.as_ptr().add(first as usize).cast())
                },
                None => _mm512_add_epi32(lanes, _mm512_set1_epi32(first as i32)),
            };
            let listed: [u32; LANES as usize] = transmute!(_mm512_mask_compress_epi32(all, bits, all));
            rows[length..][..listed.len()].copy_from_slice(&listed);
            length += bits.count_ones() as usize;
        }
    }
    rows.truncate(length);
}

/// The centroids of half a block fill an AVX2 register.
pub const HALF: usize = BLOCK_CELLS / 2;

#[target_feature(enable = "avx2")]
pub fn cell_scores<const N: usize>(rows: &RowBatch<N>, cells: &[CellQuads], scales: &[f32], out: &mut [f32]) {
    each_half_score(rows, cells, scales, |row, half, scores| {
        let scores: [f32; HALF] = transmute!(scores);
        out[row * scales.len() + half * HALF..][..HALF].copy_from_slice(&scores);
    });
}

/// Passes on each row's scores with each half of a block, after the places of those two. Halves come in order.
#[inline]
#[target_feature(enable = "avx2")]
pub fn each_half_score<const N: usize>(
    rows: &RowBatch<N>,
    cells: &[CellQuads],
    scales: &[f32],
    mut take: impl FnMut(usize, usize, __m256),
) {
    let (steps, ones) = (rows.quads.len(), _mm256_set1_epi16(1));
    for (half, &half_scales) in scales.as_chunks::<HALF>().0.iter().enumerate() {
        let mut sums = [_mm256_setzero_si256(); N];
        for (own, quads) in rows.quads.iter().zip(&cells[half / 2 * steps..]) {
            let centroids: __m256i = transmute!(quads.0.as_chunks::<HALF>().0[half % 2]);
            let sizes = _mm256_abs_epi8(centroids);
            for (sum, &own) in sums.iter_mut().zip(own) {
                // The multiplier wants one side unsigned, so the centroids' signs move to the row.
                let signed = _mm256_sign_epi8(_mm256_set1_epi32(transmute!(own)), centroids);
                *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(_mm256_maddubs_epi16(sizes, signed), ones));
            }
        }
        for (row, &sum) in sums.iter().enumerate() {
            take(row, half, _mm256_mul_ps(_mm256_cvtepi32_ps(sum), transmute!(half_scales)));
        }
    }
}

#[target_feature(enable = "avx512f,avx512vnni")]
pub fn cell_scores_vnni<const N: usize>(
    rows: &RowBatch<N>,
    cells: &[CellQuads],
    scales: &[f32],
    out: &mut [f32],
) {
    // Adding 128 makes the centroids unsigned, and adds 128 times the row's sum to each product.
    let mut corrections = [_mm512_setzero_si512(); N];
    for (correction, sum) in corrections.iter_mut().zip(rows.sums) {
        *correction = _mm512_set1_epi32(-128 * sum);
    }
    let blocks = cells.chunks_exact(rows.quads.len()).zip(scales.as_chunks::<BLOCK_CELLS>().0);
    for (block, (block_quads, &block_scales)) in blocks.enumerate() {
        let mut sums = corrections;
        for (own, quads) in rows.quads.iter().zip(block_quads) {
            let centroids = _mm512_xor_si512(transmute!(quads.0), _mm512_set1_epi8(i8::MIN));
            for (sum, &own) in sums.iter_mut().zip(own) {
                *sum = _mm512_dpbusd_epi32(*sum, centroids, _mm512_set1_epi32(transmute!(own)));
            }
        }
        for (row, &sum) in sums.iter().enumerate() {
            let scores: [f32; BLOCK_CELLS] =
                transmute!(_mm512_mul_ps(_mm512_cvtepi32_ps(sum), transmute!(block_scales)));
            out[row * scales.len() + block * BLOCK_CELLS..][..BLOCK_CELLS].copy_from_slice(&scores);
        }
    }
}
