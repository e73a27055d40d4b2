//! Finding rows' nearest centroids, which is most of the work of a put, a move and a training.

use super::{BLOCK_CELLS, CellQuads, Kernel, RowBatch};

/// For each place in a block of centroids: one row's highest score there, and the first block that has it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct LaneBests {
    pub scores: [f32; BLOCK_CELLS],
    pub blocks: [u32; BLOCK_CELLS],
}

const NONE: LaneBests = LaneBests { scores: [f32::NEG_INFINITY; BLOCK_CELLS], blocks: [0; BLOCK_CELLS] };
/// Cells scored at a time, so that a batch's scores stay in the nearest cache.
const PIECE_CELLS: usize = 256;

impl Kernel {
    /// Scores are those of [`Self::cell_scores`].
    pub fn lane_bests<const N: usize>(
        self,
        rows: &RowBatch<N>,
        cells: &[CellQuads],
        scales: &[f32],
    ) -> [LaneBests; N] {
        #[cfg(target_arch = "x86_64")]
        if let super::Level::Vnni = self.0 {
            // SAFETY: the processor has AVX-512 with VNNI.
            return unsafe { vnni(rows, cells, scales) };
        }
        let (mut bests, mut scores) = ([NONE; N], [[0.0; PIECE_CELLS]; N]);
        let pieces =
            cells.chunks(PIECE_CELLS / BLOCK_CELLS * rows.quads.len()).zip(scales.chunks(PIECE_CELLS));
        for (first, (cells, scales)) in (0..).step_by(PIECE_CELLS / BLOCK_CELLS).zip(pieces) {
            let scores = &mut scores.as_flattened_mut()[..N * scales.len()];
            self.cell_scores(rows, cells, scales, scores);
            self.run(
                #[inline(always)]
                || {
                    for (best, scores) in bests.iter_mut().zip(scores.chunks(scales.len())) {
                        *best = (first..).zip(scores.as_chunks().0).fold(*best, raised);
                    }
                },
            );
        }
        bests
    }
}

#[inline(always)]
fn raised(best: LaneBests, (block, scores): (u32, &[f32; BLOCK_CELLS])) -> LaneBests {
    let is_higher = |lane: usize| scores[lane] > best.scores[lane];
    LaneBests {
        scores: std::array::from_fn(|lane| if is_higher(lane) { scores[lane] } else { best.scores[lane] }),
        blocks: std::array::from_fn(|lane| if is_higher(lane) { block } else { best.blocks[lane] }),
    }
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
