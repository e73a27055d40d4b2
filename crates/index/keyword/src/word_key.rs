//! A word as a small fixed-size value, for the tables that every word of every write goes through.

use tidemark_text::{Word, Words};

use crate::head::{first_bytes, head_of, length_of};

/// A word of up to 12 bytes stands for itself. A longer one is 88 bits of its hash and a byte that UTF-8 never
/// has; among 100 million such words, the odds that any two share a key are 2e-11. The default is no word's.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[repr(C, packed(4))]
pub(crate) struct WordKey {
    /// Its 12 bytes, little-endian.
    low: u64,
    high: u32,
}

/// The first byte of a key that is not its word.
const NOT_A_WORD: u8 = 0xff;

impl WordKey {
    pub const EXACT_BYTES: usize = 12;

    #[inline]
    pub fn of(word: &[u8]) -> Self {
        if word.len() > Self::EXACT_BYTES {
            return Self::from_bits(xxhash_rust::xxh3::xxh3_128(word) | u128::from(NOT_A_WORD));
        }
        Self::from_bits(head_of(word))
    }

    /// The key of the word that takes the first `length` bytes of `padded`, which has 16 at least.
    #[inline]
    pub fn of_padded(padded: &[u8], length: usize) -> Self {
        match padded.first_chunk() {
            Some(&head) if length <= Self::EXACT_BYTES => {
                Self::from_bits(first_bytes(u128::from_le_bytes(head), length))
            }
            _ => Self::of(&padded[..length]),
        }
    }

    /// A key for a long word that has a number of its own.
    pub fn standing_for(number: u32) -> Self {
        Self::from_bits(u128::from(number) << 64 | u128::from(NOT_A_WORD))
    }

    #[inline]
    pub fn of_read(word: &Word<'_>) -> Self {
        if word.text.len() <= Self::EXACT_BYTES {
            Self::from_bits(word.head)
        } else {
            Self::of(word.text.as_bytes())
        }
    }

    /// The key of a word that its head has whole.
    #[inline]
    pub fn of_head(head: u128) -> Self {
        Self::of_padded(&head.to_le_bytes(), length_of(head))
    }

    /// The key of a word from [`Words::read_ordinary`].
    #[inline]
    pub fn of_ordinary(head: u128) -> Self {
        const { assert!(Words::ORDINARY_BYTES <= Self::EXACT_BYTES) };
        Self::from_bits(head)
    }

    #[inline(always)]
    pub fn bits(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    #[inline]
    pub fn from_bits(bits: u128) -> Self {
        Self { low: bits as u64, high: (bits >> 64) as u32 }
    }

    /// The word's bytes as [`Word::head`] has them, or else the number that the key [stands for](Self::standing_for).
    #[inline(always)]
    pub fn head(self) -> Result<u128, u32> {
        if self.low as u8 == NOT_A_WORD { Err(self.high) } else { Ok(self.bits()) }
    }

    /// Zero just if the keys are equal.
    #[inline(always)]
    fn difference(self, other: Self) -> u64 {
        (self.low ^ other.low) | u64::from(self.high ^ other.high)
    }

    /// Like `==`, but with no branch, for loops in which either answer is as likely.
    #[inline(always)]
    pub fn is(self, other: Self) -> bool {
        self.difference(other) == 0
    }

    /// Like `condition && self != other`, in a single test.
    #[inline(always)]
    pub fn differs_if(self, other: Self, condition: bool) -> bool {
        self.difference(other) & u64::from(condition).wrapping_neg() != 0
    }

    /// Whether a table's slot with this key is neither free nor `wanted`'s, in a single test.
    #[inline(always)]
    pub fn keeps_out(self, wanted: Self) -> bool {
        // No word's first byte is zero.
        u128::from(self.difference(wanted)) * u128::from(self.low as u8) != 0
    }

    #[inline]
    pub fn table_hash(self) -> u64 {
        let Self { low, high } = self;
        let product =
            u128::from(low ^ 0x243f_6a88_85a3_08d3) * u128::from(u64::from(high) ^ 0x9e37_79b9_7f4a_7c15);
        (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93)
    }
}
