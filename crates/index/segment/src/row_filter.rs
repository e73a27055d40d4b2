//! The boundary between a search and whatever narrows it to some of a segment's rows.

use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};

use crate::prefetch;

const BLOCK_ROWS: usize = Block::BITS as usize;

/// The rows that a filter can rule out together: see [`RowFilter::groups`].
pub const GROUP_ROWS: u32 = 1024;

/// Some of one segment's rows. A search tests its few candidates if many rows pass, and otherwise starts from
/// those that do. The estimates guide that choice, and never change an answer.
pub trait RowFilter {
    /// About what share of the rows pass. It is 0 only if none does.
    fn share(&self) -> f32;

    /// A bit for each [`GROUP_ROWS`] rows, which is clear only if none of them passes. Nothing, if few would be clear.
    fn groups(&self) -> Option<&FixedBitSet> {
        None
    }

    /// About how many nanoseconds [`Self::list`] takes for each row of its range.
    fn listing_cost(&self) -> f32;

    /// Appends the rows of a range that pass, ascending. It starts at a multiple of 64.
    fn list(&self, rows: Range<u32>, passing: &mut Vec<u32>);

    /// Clears the flag of each row that does not pass. Rows may come in any order.
    fn test(&self, rows: &[u32], passed: &mut [bool]);

    /// Clears the bits of rows that do not pass, as far as that is cheap, and returns whether it cleared them all.
    /// The first bit is for `first_row`, a multiple of 64, and the last block has one of the segment's rows.
    fn sift(&self, first_row: u32, blocks: &mut [Block]) -> bool;

    /// Keeps the rows that pass.
    fn retain(&self, rows: &mut Vec<u32>) {
        let mut passed = vec![true; rows.len()];
        self.test(rows, &mut passed);
        let mut passed = passed.into_iter();
        rows.retain(|_| passed.next() == Some(true));
    }
}

impl RowFilter for FixedBitSet {
    fn share(&self) -> f32 {
        const SAMPLED_BLOCKS: usize = 512;
        let sample = self.as_slice().iter().step_by(self.as_slice().len() / SAMPLED_BLOCKS + 1);
        let rows = (sample.len() * BLOCK_ROWS).min(self.len());
        sample.map(|block| block.count_ones()).sum::<u32>().max(1) as f32 / rows.max(1) as f32
    }

    fn listing_cost(&self) -> f32 {
        1.0 / BLOCK_ROWS as f32
    }

    fn list(&self, rows: Range<u32>, passing: &mut Vec<u32>) {
        let blocks = self.as_slice().get(rows.start as usize / BLOCK_ROWS..).unwrap_or_default();
        for (first, &block) in rows.clone().step_by(BLOCK_ROWS).zip(blocks) {
            let mut bits = block;
            while bits != 0 && first + bits.trailing_zeros() < rows.end {
                passing.push(first + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
    }

    fn sift(&self, first_row: u32, blocks: &mut [Block]) -> bool {
        let own = self.as_slice().get(first_row as usize / BLOCK_ROWS..).unwrap_or_default();
        let (within, beyond) = blocks.split_at_mut(own.len().min(blocks.len()));
        within.iter_mut().zip(own).for_each(|(block, own)| *block &= own);
        beyond.fill(0);
        true
    }

    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        rows.iter()
            .for_each(|&row| prefetch(self.as_slice().as_ptr().wrapping_add(row as usize / BLOCK_ROWS)));
        for (&row, passed) in rows.iter().zip(passed) {
            *passed &= self.contains(row as usize);
        }
    }
}
