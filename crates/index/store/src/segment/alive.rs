//! A bit for each row of a segment that has not died. Searches read it with no lock.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::prefetch;

const WORD: u32 = Block::BITS;

/// A bit is cleared before the commit that ends its row is published, which is what orders it for readers.
pub struct Alive {
    words: Box<[AtomicUsize]>,
    rows: usize,
}

impl Alive {
    pub fn all(rows: usize) -> Self {
        let mut set = FixedBitSet::with_capacity(rows);
        set.insert_range(..);
        Self { words: set.as_slice().iter().map(|&word| word.into()).collect(), rows }
    }

    pub fn remove(&self, row: u32) {
        self.words[(row / WORD) as usize].fetch_and(!(1 << (row % WORD)), Relaxed);
    }

    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.words[(row / WORD) as usize].load(Relaxed) >> (row % WORD) & 1 == 1
    }

    #[inline]
    pub fn prefetch(&self, row: u32) {
        prefetch(self.words.as_ptr().wrapping_add((row / WORD) as usize));
    }

    /// A copy of the bits of the rows before `end`.
    pub fn before(&self, end: usize) -> FixedBitSet {
        FixedBitSet::with_capacity_and_blocks(
            end.min(self.rows),
            self.words.iter().map(|word| word.load(Relaxed)),
        )
    }
}
