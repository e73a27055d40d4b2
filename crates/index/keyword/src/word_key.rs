//! A word as a small fixed-size value, for the tables that every word of every write goes through.

use tidemark_text::Word;

/// A word of up to 12 bytes stands for itself. A longer one is 88 bits of its hash and a byte that UTF-8 never
/// has; among 100 million such words, the odds that any two share a key are 2e-11. The default is no word's.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct WordKey([u32; 3]);

impl WordKey {
    pub const EXACT_BYTES: usize = 12;

    pub fn of(word: &[u8]) -> Self {
        Self::from_bits(match word.len() {
            ..=Self::EXACT_BYTES => word.iter().rev().fold(0, |bits, &byte| bits << 8 | u128::from(byte)),
            _ => xxhash_rust::xxh3::xxh3_128(word) | 0xff,
        })
    }

    #[inline]
    pub fn of_read(word: &Word<'_>) -> Self {
        if word.text.len() <= Self::EXACT_BYTES {
            Self::from_bits(word.head)
        } else {
            Self::of(word.text.as_bytes())
        }
    }

    #[inline]
    fn from_bits(bits: u128) -> Self {
        Self([bits as u32, (bits >> 32) as u32, (bits >> 64) as u32])
    }

    /// Like `==`, but with no branch, for loops in which either answer is as likely.
    #[inline]
    pub fn is(self, other: Self) -> bool {
        (self.0[0] ^ other.0[0]) | (self.0[1] ^ other.0[1]) | (self.0[2] ^ other.0[2]) == 0
    }

    #[inline]
    pub fn table_hash(self) -> u64 {
        let [low, middle, high] = self.0.map(u64::from);
        let product = u128::from((low | middle << 32) ^ 0x243f_6a88_85a3_08d3)
            * u128::from(high ^ 0x9e37_79b9_7f4a_7c15);
        (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93)
    }
}
