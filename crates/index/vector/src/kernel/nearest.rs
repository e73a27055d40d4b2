//! Finding rows' nearest centroids, which is most of the work of a put, a move and a training.

use super::{BLOCK_CELLS, CellQuads, Kernel, Level, RowBatch, portable};

/// For each place in a block of centroids: one row's highest score there, and the first block that has it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct LaneBests {
    pub scores: [f32; BLOCK_CELLS],
    pub blocks: [u32; BLOCK_CELLS],
}

const NONE: LaneBests = LaneBests { scores: [f32::NEG_INFINITY; BLOCK_CELLS], blocks: [0; BLOCK_CELLS] };

impl Kernel {
    /// Scores are those of [`Self::cell_scores`].
    pub fn lane_bests<const N: usize>(
        self,
        rows: &RowBatch<N>,
        cells: &[CellQuads],
        scales: &[f32],
    ) -> [LaneBests; N] {
        match self.0 {
            Level::Portable => plain(rows, cells, scales),
            // SAFETY: the processor has AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { avx2(rows, cells, scales) },
            // SAFETY: the processor has AVX-512 with VNNI.
            #[cfg(target_arch = "x86_64")]
            Level::Vnni => unsafe { vnni(rows, cells, scales) },
        }
    }
}

fn plain<const N: usize>(rows: &RowBatch<N>, cells: &[CellQuads], scales: &[f32]) -> [LaneBests; N] {
    let mut bests = [NONE; N];
    let mut scores = [[0.0; BLOCK_CELLS]; N];
    for (block, (cells, scales)) in (0..).zip(cells.chunks(rows.quads.len()).zip(scales.chunks(BLOCK_CELLS)))
    {
        portable::cell_scores(rows, cells, scales, scores.as_flattened_mut());
        bests.iter_mut().zip(&scores).for_each(|(best, scores)| *best = raised(*best, block, scores));
    }
    bests
}

#[inline(always)]
fn raised(best: LaneBests, block: u32, scores: &[f32; BLOCK_CELLS]) -> LaneBests {
    let is_higher = |lane: usize| scores[lane] > best.scores[lane];
    LaneBests {
        scores: std::array::from_fn(|lane| if is_higher(lane) { scores[lane] } else { best.scores[lane] }),
        blocks: std::array::from_fn(|lane| if is_higher(lane) { block } else { best.blocks[lane] }),
    }
}

/// The compiler leaves [`raised`] one lane at a time, which takes longer than the scoring.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn avx2<const N: usize>(rows: &RowBatch<N>, cells: &[CellQuads], scales: &[f32]) -> [LaneBests; N] {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    let mut scores = [[_mm256_set1_ps(f32::NEG_INFINITY); 2]; N];
    let mut blocks = [[_mm256_setzero_si256(); 2]; N];
    super::x86::each_half_score(rows, cells, scales, |row, half, score| {
        let best = &mut scores[row][half % 2];
        let higher = _mm256_castps_si256(_mm256_cmp_ps::<_CMP_GT_OQ>(score, *best));
        *best = _mm256_max_ps(score, *best);
        let block = &mut blocks[row][half % 2];
        *block = _mm256_blendv_epi8(*block, _mm256_set1_epi32(half as i32 / 2), higher);
    });
    std::array::from_fn(|row| LaneBests { scores: transmute!(scores[row]), blocks: transmute!(blocks[row]) })
}

/// The scores never leave the registers.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512vnni")]
fn vnni<const N: usize>(rows: &RowBatch<N>, cells: &[CellQuads], scales: &[f32]) -> [LaneBests; N] {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    let (mut scores, mut blocks) = ([_mm512_set1_ps(f32::NEG_INFINITY); N], [_mm512_setzero_si512(); N]);
    let all = cells.chunks_exact(rows.quads.len()).zip(scales.as_chunks::<BLOCK_CELLS>().0);
    for (block, (block_quads, &block_scales)) in (0..).zip(all) {
        // Adding 128 makes the centroids unsigned, and adds 128 times the row's sum to each product.
        let mut sums = [_mm512_setzero_si512(); N];
        for (sum, own) in sums.iter_mut().zip(rows.sums) {
            *sum = _mm512_set1_epi32(-128 * own);
        }
        for (own, quads) in rows.quads.iter().zip(block_quads) {
            let centroids = _mm512_xor_si512(transmute!(quads.0), _mm512_set1_epi8(i8::MIN));
            for (sum, &own) in sums.iter_mut().zip(own) {
                *sum = _mm512_dpbusd_epi32(*sum, centroids, _mm512_set1_epi32(transmute!(own)));
            }
        }
        for row in 0..N {
            let score = _mm512_mul_ps(_mm512_cvtepi32_ps(sums[row]), transmute!(block_scales));
            let higher = _mm512_cmp_ps_mask::<_CMP_GT_OQ>(score, scores[row]);
            scores[row] = _mm512_max_ps(score, scores[row]);
            blocks[row] = _mm512_mask_set1_epi32(blocks[row], higher, block);
        }
    }
    std::array::from_fn(|row| LaneBests { scores: transmute!(scores[row]), blocks: transmute!(blocks[row]) })
}
