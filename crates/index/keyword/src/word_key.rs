//! A word as a small fixed-size value, for the tables that every word of every write goes through.

use tidemark_text::{Word, Words};

/// A word of up to 12 bytes stands for itself. A longer one is 88 bits of its hash and a byte that UTF-8 never
/// has; among 100 million such words, the odds that any two share a key are 2e-11. The default is no word's.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct WordKey([u8; WordKey::EXACT_BYTES]);

/// The first byte of a key that is not its word.
const NOT_A_WORD: u8 = 0xff;

impl WordKey {
    pub const EXACT_BYTES: usize = 12;

    #[inline]
    pub fn of(word: &[u8]) -> Self {
        if word.len() > Self::EXACT_BYTES {
            return Self::from_bits(xxhash_rust::xxh3::xxh3_128(word) | u128::from(NOT_A_WORD));
        }
        let mut key = Self::default();
        key.0[..word.len()].copy_from_slice(word);
        key
    }

    /// The key of the word that takes the first `length` bytes of `padded`, which has 16 at least.
    #[inline]
    pub fn of_padded(padded: &[u8], length: usize) -> Self {
        match padded.first_chunk() {
            Some(&head) if length <= Self::EXACT_BYTES => {
                Self::from_bits(u128::from_le_bytes(head) & ((1 << (8 * length)) - 1))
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

    /// The key of a word from [`Words::read_ordinary`].
    #[inline]
    pub fn of_ordinary(head: u128) -> Self {
        const { assert!(Words::ORDINARY_BYTES <= Self::EXACT_BYTES) };
        Self::from_bits(head)
    }

    #[inline]
    fn from_bits(bits: u128) -> Self {
        Self(*bits.to_le_bytes().first_chunk().expect("16 bytes hold 12"))
    }

    #[inline(always)]
    pub fn padded(self) -> [u8; 16] {
        let (low, high) = self.halves();
        (u128::from(high) << 64 | u128::from(low)).to_le_bytes()
    }

    pub fn first_bytes(self) -> [u8; 8] {
        *self.0.first_chunk().expect("12 bytes hold 8")
    }

    #[inline(always)]
    fn halves(self) -> (u64, u32) {
        (
            u64::from_le_bytes(self.first_bytes()),
            u32::from_le_bytes(*self.0.last_chunk().expect("12 bytes hold 4")),
        )
    }

    /// The word, or else the number that the key [stands for](Self::standing_for).
    #[inline]
    pub fn spelling(&self) -> Result<&[u8], u32> {
        let (low, high) = self.halves();
        let bits = u128::BITS - (u128::from(high) << 64 | u128::from(low)).leading_zeros();
        if self.0[0] == NOT_A_WORD { Err(high) } else { Ok(&self.0[..bits.div_ceil(8) as usize]) }
    }

    /// Zero just if the keys are equal.
    #[inline(always)]
    fn difference(self, other: Self) -> u64 {
        let (own, other) = (self.halves(), other.halves());
        (own.0 ^ other.0) | u64::from(own.1 ^ other.1)
    }

    /// Like `==`, but with no branch, for loops in which either answer is as likely.
    #[inline(always)]
    pub fn is(self, other: Self) -> bool {
        self.difference(other) == 0
    }

    /// Whether a table's slot with this key is neither free nor `wanted`'s, in a single test.
    #[inline(always)]
    pub fn keeps_out(self, wanted: Self) -> bool {
        // No word's first byte is zero.
        u128::from(self.difference(wanted)) * u128::from(self.0[0]) != 0
    }

    #[inline]
    pub fn table_hash(self) -> u64 {
        let (low, high) = self.halves();
        let product =
            u128::from(low ^ 0x243f_6a88_85a3_08d3) * u128::from(u64::from(high) ^ 0x9e37_79b9_7f4a_7c15);
        (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93)
    }
}
