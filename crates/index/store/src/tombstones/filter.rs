//! A Bloom filter in which each key has all its bits in one word, so a test is one cache miss.

use tidemark_core::DocKey;

const BITS_A_KEY: usize = 5;

/// A key's word in a filter of this many, and its bits there. Keys are hashes, apart from their first two bytes.
///
/// With four keys to a word, about one absent key in 200 passes, and with five, one in 100.
pub fn probe(key: DocKey, words: usize) -> (usize, u64) {
    let hash = u64::from_le_bytes(*key.0.last_chunk().expect("a key has 16 bytes"));
    let bits = (0..BITS_A_KEY).fold(0, |bits, place| bits | 1 << (hash >> (6 * place) & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}
