//! Finds a batch of rows in one list.
//!
//! The loops have hardly any branches that depend on the data, so the cache misses of a batch overlap.

use super::{kernels::Kernels, plan::List};
use crate::{
    encoding::{ones, prefetch},
    postings::{Decoded, Rows},
};

/// The most rows in a batch. Their places are bytes, which spares every bounds check.
pub(super) const BATCH: usize = 256;

pub(super) struct Probes {
    /// For each list of the current segment, the block last probed.
    decoded: Vec<Decoded>,
    /// The places in the batch of the rows that were found, and their postings.
    hits: [u8; BATCH],
    postings: [u32; BATCH],
}

impl Probes {
    pub fn new(terms: usize) -> Self {
        Self { decoded: vec![Decoded::default(); terms], hits: [0; BATCH], postings: [0; BATCH] }
    }

    pub fn forget(&mut self, lists: usize) {
        self.decoded[..lists].iter_mut().for_each(Decoded::forget);
    }

    /// Visits each row that `lists[index]` has, with its tf. A sparse list is far quicker if the rows ascend.
    #[inline(always)]
    pub fn find<T: Copy>(
        &mut self,
        kernels: impl Kernels,
        lists: &[List<'_>],
        index: usize,
        batch: &mut [T],
        row_of: impl Fn(T) -> u32,
        mut visit: impl FnMut(&mut T, u32),
    ) {
        let (postings, decoded, mut found) = (&lists[index].postings, &mut self.decoded[index], 0);
        match &postings.rows {
            Rows::Dense(bitmap) => {
                batch.iter().for_each(|&item| prefetch(bitmap.words, row_of(item) as usize / 64));
                for (first, group) in (0..).step_by(64).zip(batch.chunks(64)) {
                    let mut present = 0;
                    for &item in group.iter().rev() {
                        present = present << 1 | u64::from(bitmap.contains(row_of(item)));
                    }
                    for at in ones(present) {
                        prefetch(bitmap.ranks, row_of(group[at as usize]) as usize / 128);
                        self.hits[found % BATCH] = (first + at) as u8;
                        found += 1;
                    }
                }
                for (posting, &at) in self.postings.iter_mut().zip(&self.hits[..found]) {
                    *posting = bitmap.rank(row_of(batch[usize::from(at)])) as u32;
                    prefetch(postings.small_tfs, *posting as usize);
                }
            }
            Rows::Sparse(blocks) => {
                let mut pivots = decoded.pivots();
                for (at, &item) in batch.iter().enumerate() {
                    let row = row_of(item);
                    if !decoded.covers(row) {
                        blocks.seek(row, decoded);
                        pivots = decoded.pivots();
                    }
                    let (place, present) = kernels.find(&decoded.rows, &pivots, row);
                    self.hits[found % BATCH] = at as u8;
                    self.postings[found % BATCH] = (decoded.first_posting() + place) as u32;
                    found += usize::from(present);
                }
            }
        }
        for (&at, &posting) in self.hits[..found].iter().zip(&self.postings) {
            visit(&mut batch[usize::from(at)], postings.tf(posting as usize));
        }
    }
}
