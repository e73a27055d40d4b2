//! Testing 32 bytes at once for being in a set.

use super::{Kernel, Level};

/// Bit `n` of `self.0[half][low]` stands for the byte `128 * half + 16 * n + low`.
#[derive(Clone, Copy, Default)]
pub(crate) struct ByteSet([[u8; 16]; 2]);

impl ByteSet {
    pub const ALL: Self = Self([[u8::MAX; 16]; 2]);

    pub fn insert(&mut self, byte: u8) {
        self.0[usize::from(byte >> 7)][usize::from(byte & 15)] |= 1 << (byte >> 4 & 7);
    }

    pub fn contains(&self, byte: u8) -> bool {
        self.0[usize::from(byte >> 7)][usize::from(byte & 15)] >> (byte >> 4 & 7) & 1 == 1
    }
}

impl Kernel {
    /// A bit for each byte that is in the set.
    #[inline(always)]
    pub fn members(self, set: &ByteSet, bytes: &[u8; 32]) -> u32 {
        match self.0 {
            Level::Portable => bytes.iter().rfold(0, |bits, &byte| bits << 1 | u32::from(set.contains(byte))),
            // SAFETY: both levels include AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Vnni => unsafe { avx2(set, bytes) },
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
fn avx2(set: &ByteSet, bytes: &[u8; 32]) -> u32 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    let bytes: __m256i = transmute!(*bytes);
    // A shuffle gives zero for a byte whose top bit is set.
    let half =
        |half: usize, bytes| _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(transmute!(set.0[half])), bytes);
    let rows = _mm256_or_si256(half(0, bytes), half(1, _mm256_xor_si256(bytes, _mm256_set1_epi8(i8::MIN))));
    let high = _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), _mm256_set1_epi8(7));
    let bit = _mm256_shuffle_epi8(_mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64), high);
    _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_and_si256(rows, bit), bit)) as u32
}
