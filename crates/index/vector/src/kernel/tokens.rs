//! Late interaction's inner loop: each query vector's best dot product with a document's tokens.
//!
//! The SIMD kernels multiply four dimensions of one token with those of a whole block of query vectors, so each
//! query vector has two lanes to add up at the end. Sums are exact, and maxima are taken in the tokens' order.

use super::{Kernel, Level};

/// Query vectors are scored in blocks of this many.
pub(crate) const BLOCK_TOKENS: usize = 8;

/// Four dimensions of each of a block's query vectors.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct TokenQuads(pub [[i16; 4]; BLOCK_TOKENS]);

/// Cuts bytes into `count` parts at most.
#[inline(always)]
pub(crate) fn parts(bytes: &[u8], count: usize) -> impl Iterator<Item = &[u8]> {
    bytes.chunks(if bytes.is_empty() { 1 } else { bytes.len().div_ceil(count.max(1)) })
}

impl Kernel {
    /// For each query vector of a block, its best scaled dot product with any of a document's tokens.
    /// `ahead` is asked for bit by bit meanwhile.
    pub fn best_dots(
        self,
        query: &[TokenQuads],
        tokens: &[[i16; 4]],
        scales: &[f32],
        ahead: &[u8],
    ) -> [f32; BLOCK_TOKENS] {
        assert_eq!(tokens.len(), query.len() * scales.len());
        match self.0 {
            Level::Portable => portable(query, tokens, scales),
            // SAFETY: the processor has AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::avx2(query, tokens, scales, ahead) },
            // SAFETY: the processor has AVX-512 with VNNI.
            #[cfg(target_arch = "x86_64")]
            Level::Vnni => unsafe { x86::vnni(query, tokens, scales, ahead) },
        }
    }
}

fn portable(query: &[TokenQuads], tokens: &[[i16; 4]], scales: &[f32]) -> [f32; BLOCK_TOKENS] {
    let mut best = [f32::NEG_INFINITY; BLOCK_TOKENS];
    for (token, scale) in tokens.chunks_exact(query.len()).zip(scales) {
        let mut dots = [0; BLOCK_TOKENS];
        for (own, quads) in token.iter().zip(query) {
            for (dot, quad) in dots.iter_mut().zip(&quads.0) {
                *dot += own.iter().zip(quad).map(|(&a, &b)| i32::from(a) * i32::from(b)).sum::<i32>();
            }
        }
        for (best, dot) in best.iter_mut().zip(dots) {
            let score = dot as f32 * scale;
            *best = if *best > score { *best } else { score };
        }
    }
    best
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::{arch::x86_64::*, array};

    use zerocopy::transmute;

    use super::{BLOCK_TOKENS, TokenQuads, parts};
    use crate::kernel::prefetch;

    /// Sums that are kept side by side, to hide the time that each addition takes. In AVX2 a token has two.
    const SUMS: usize = 8;

    /// The group of tokens from `first`, with their scales. The last token fills up a short group, which
    /// changes no maximum.
    #[inline(always)]
    fn group<'a, const GROUP: usize>(
        tokens: &'a [[i16; 4]],
        scales: &[f32],
        width: usize,
        first: usize,
    ) -> [(&'a [[i16; 4]], f32); GROUP] {
        array::from_fn(|member| {
            let token = (first + member).min(scales.len() - 1);
            (&tokens[token * width..][..width], scales[token])
        })
    }

    #[target_feature(enable = "avx2")]
    pub fn avx2(
        query: &[TokenQuads],
        tokens: &[[i16; 4]],
        scales: &[f32],
        ahead: &[u8],
    ) -> [f32; BLOCK_TOKENS] {
        const GROUP: usize = SUMS / 2;
        let mut best = _mm256_set1_ps(f32::NEG_INFINITY);
        let mut ahead = parts(ahead, scales.len().div_ceil(GROUP));
        for first in (0..scales.len()).step_by(GROUP) {
            ahead.next().into_iter().for_each(prefetch);
            let group = group::<GROUP>(tokens, scales, query.len(), first);
            let mut sums = [[_mm256_setzero_si256(); 2]; GROUP];
            for (step, quads) in query.iter().enumerate() {
                let halves: [__m256i; 2] = transmute!(quads.0);
                for (sums, (token, _)) in sums.iter_mut().zip(&group) {
                    let own = _mm256_set1_epi64x(transmute!(token[step]));
                    for (sum, half) in sums.iter_mut().zip(halves) {
                        *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(own, half));
                    }
                }
            }
            for ([low, high], (_, scale)) in sums.into_iter().zip(group) {
                let dots = _mm256_cvtepi32_ps(_mm256_hadd_epi32(low, high));
                best = _mm256_max_ps(best, _mm256_mul_ps(dots, _mm256_set1_ps(scale)));
            }
        }
        // Adding neighbours left the query vectors in this order.
        let [a, b, e, f, c, d, g, h] = transmute!(best);
        [a, b, c, d, e, f, g, h]
    }

    #[target_feature(enable = "avx512f,avx512vnni")]
    pub fn vnni(
        query: &[TokenQuads],
        tokens: &[[i16; 4]],
        scales: &[f32],
        ahead: &[u8],
    ) -> [f32; BLOCK_TOKENS] {
        const GROUP: usize = SUMS;
        let mut best = _mm512_set1_ps(f32::NEG_INFINITY);
        let mut ahead = parts(ahead, scales.len().div_ceil(GROUP));
        for first in (0..scales.len()).step_by(GROUP) {
            ahead.next().into_iter().for_each(prefetch);
            let group = group::<GROUP>(tokens, scales, query.len(), first);
            let mut sums = [_mm512_setzero_si512(); GROUP];
            for (step, quads) in query.iter().enumerate() {
                for (sum, (token, _)) in sums.iter_mut().zip(&group) {
                    let own = _mm512_set1_epi64(transmute!(token[step]));
                    *sum = _mm512_dpwssd_epi32(*sum, own, transmute!(quads.0));
                }
            }
            for (sum, (_, scale)) in sums.into_iter().zip(group) {
                let dots = _mm512_cvtepi32_ps(_mm512_add_epi32(sum, _mm512_srli_epi64::<32>(sum)));
                best = _mm512_max_ps(best, _mm512_mul_ps(dots, _mm512_set1_ps(scale)));
            }
        }
        // Only the even lanes hold whole sums.
        transmute!(_mm512_cvtepi64_epi32(_mm512_castps_si512(best)))
    }
}
