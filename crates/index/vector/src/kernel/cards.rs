//! Dot products with [cards](crate::Card), which are read in place while a writer may be replacing them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::{Kernel, Level};

pub(crate) const CARD_DIMS: usize = 64;
/// The kernel takes this many cards at a time.
pub(crate) const CARD_GROUP: usize = 8;
/// The lowest bit of each byte.
const LOW_BITS: u64 = u64::MAX / 255;

/// A card's codes, and a word that the kernel ignores.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct CardLine {
    pub codes: [AtomicU64; 7],
    pub last: AtomicU64,
}

/// A query's even and odd dimensions, in each half.
pub(crate) struct CardWeights([[[i16; CARD_DIMS / 4]; 2]; 2]);

impl CardWeights {
    pub fn new(query: &[i16]) -> Self {
        use std::array::from_fn;
        Self(from_fn(|half| {
            from_fn(|parity| from_fn(|pair| query[half * CARD_DIMS / 2 + 2 * pair + parity]))
        }))
    }
}

/// Keeps the upper seven bits of each byte. Those of the last eight are spread over the lowest bits of the others.
pub(crate) fn card_codes(plane: [u64; 8]) -> [u64; 7] {
    std::array::from_fn(|place| plane[place] & !LOW_BITS | plane[7] >> (place + 1) & LOW_BITS)
}

impl Kernel {
    /// Each card's dot product, with its values as signed numbers of seven bits.
    #[inline(always)]
    pub fn card_dots(self, weights: &CardWeights, cards: [&CardLine; CARD_GROUP]) -> [i32; CARD_GROUP] {
        match self.0 {
            Level::Portable => cards.map(|card| portable(weights, card)),
            // SAFETY: both levels include AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Vnni => unsafe { x86::avx2(weights, cards) },
        }
    }
}

fn portable(weights: &CardWeights, card: &CardLine) -> i32 {
    let mut plane = [0; 8];
    for (place, codes) in card.codes.iter().map(|codes| codes.load(Relaxed)).enumerate() {
        plane[place] = codes;
        plane[7] |= (codes & LOW_BITS) << (place + 1);
    }
    let bytes = plane.map(u64::to_le_bytes);
    let product = |(dim, &byte): (usize, &u8)| {
        i32::from(byte as i8 >> 1) * i32::from(weights.0[dim / 32][dim % 2][dim % 32 / 2])
    };
    bytes.as_flattened().iter().enumerate().map(product).sum()
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::{asm, x86_64::*};

    use zerocopy::transmute;

    use super::{CARD_GROUP, CardLine, CardWeights};

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn avx2(weights: &CardWeights, cards: [&CardLine; CARD_GROUP]) -> [i32; CARD_GROUP] {
        let weights: [[__m256i; 2]; 2] = transmute!(weights.0);
        let mut sums = [_mm256_setzero_si256(); CARD_GROUP];
        for (sum, card) in sums.iter_mut().zip(cards) {
            let (first, second);
            // SAFETY: the line is aligned. To the compiler this is a relaxed load of each word, as in the portable kernel.
            unsafe {
                asm!(
                    "vmovdqa {first}, [{card}]",
                    "vmovdqa {second}, [{card} + 32]",
                    card = in(reg) card,
                    first = out(ymm_reg) first,
                    second = out(ymm_reg) second,
                    options(readonly, nostack, preserves_flags),
                );
            }
            let low_bits =
                |words, shifts| _mm256_sllv_epi64(_mm256_and_si256(words, _mm256_set1_epi8(1)), shifts);
            let last = _mm256_or_si256(
                low_bits(first, _mm256_setr_epi64x(1, 2, 3, 4)),
                low_bits(second, _mm256_setr_epi64x(5, 6, 7, 64)),
            );
            let last = _mm256_or_si256(last, _mm256_shuffle_epi32::<0x4e>(last));
            let last = _mm256_or_si256(last, _mm256_permute2x128_si256::<1>(last, last));
            for (bytes, [even, odd]) in
                [first, _mm256_blend_epi32::<0xc0>(second, last)].into_iter().zip(weights)
            {
                let even = _mm256_madd_epi16(_mm256_srai_epi16::<9>(_mm256_slli_epi16::<8>(bytes)), even);
                let odd = _mm256_madd_epi16(_mm256_srai_epi16::<9>(bytes), odd);
                *sum = _mm256_add_epi32(*sum, _mm256_add_epi32(even, odd));
            }
        }
        let [a, b, c, d, e, f, g, h] = sums;
        let low = _mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d));
        let high = _mm256_hadd_epi32(_mm256_hadd_epi32(e, f), _mm256_hadd_epi32(g, h));
        transmute!(_mm256_add_epi32(
            _mm256_permute2x128_si256::<0x21>(low, high),
            _mm256_blend_epi32::<0xf0>(low, high)
        ))
    }
}
