//! A word's [head](tidemark_text::Word::head): up to its first 16 bytes as a little-endian number, padded with zeros.

#[inline(always)]
pub(crate) fn head_of(word: &[u8]) -> u128 {
    let (mut head, length) = ([0; 16], word.len().min(16));
    head[..length].copy_from_slice(&word[..length]);
    u128::from_le_bytes(head)
}

/// In bytes. No word has a zero byte.
#[inline(always)]
pub(crate) fn length_of(head: u128) -> usize {
    16 - head.leading_zeros() as usize / 8
}

/// Takes a `count` under 16.
#[inline(always)]
pub(crate) fn first_bytes(head: u128, count: usize) -> u128 {
    head & ((1 << (8 * count)) - 1)
}

/// Has the bits of a head that a word of this length fills.
#[inline(always)]
pub(crate) fn head_mask(length: usize) -> u128 {
    u128::MAX.unbounded_shr(128 - 8 * length.min(16) as u32)
}
