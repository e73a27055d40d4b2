//! Which documents have deletes or several revisions. A count looks at these few, and takes the others on trust.

use std::sync::atomic::{AtomicU64, Ordering};

use super::{Lazy, Ordinal, filled};

/// 128 KiB of bits.
const CHUNK_ORDINALS: usize = 1 << 20;

/// A document's bits change under its entry's lock, and so before any view can include the change.
#[derive(Default)]
pub struct Unusual {
    /// Those with a tombstone.
    pub deleted: OrdinalSet,
    /// Those with an earlier version, or whose latest versions differ in revision.
    pub revised: OrdinalSet,
}

pub struct OrdinalSet(Box<[Lazy<AtomicU64>]>);

impl Default for OrdinalSet {
    fn default() -> Self {
        Self(filled((1 << 32) / CHUNK_ORDINALS))
    }
}

impl OrdinalSet {
    pub(super) fn set(&self, ordinal: Ordinal, is_member: bool) {
        let (chunk, place) = (ordinal.0 as usize / CHUNK_ORDINALS, ordinal.0 as usize % CHUNK_ORDINALS);
        let word = &self.0[chunk].get_or_init(|| filled(CHUNK_ORDINALS / 64))[place / 64];
        match is_member {
            true => word.fetch_or(1 << (place % 64), Ordering::Release),
            false => word.fetch_and(!(1 << (place % 64)), Ordering::Release),
        };
    }

    pub fn members(&self) -> impl Iterator<Item = Ordinal> {
        let chunks = self.0.iter().enumerate().filter_map(|(place, chunk)| Some((place, chunk.get()?)));
        let words = chunks.flat_map(|(place, words)| (place * CHUNK_ORDINALS..).step_by(64).zip(words));
        words.flat_map(|(first, word)| {
            let word = word.load(Ordering::Acquire);
            let rest = std::iter::successors(Some(word), |bits| Some(bits & bits.wrapping_sub(1)));
            rest.take_while(|&bits| bits != 0).map(move |bits| Ordinal(first as u32 + bits.trailing_zeros()))
        })
    }
}
