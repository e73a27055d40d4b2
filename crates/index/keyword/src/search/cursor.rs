//! Goes through a sparse list's postings, a piece at a time.

use std::ops::Range;

use super::{
    kernels::{Kernels, LANES},
    window::Table,
};
use crate::{
    encoding::prefetch,
    postings::{BLOCK, Blocks},
};

/// The postings that are copied between two tests for the end.
const STEP: usize = 2 * LANES;

#[derive(Clone)]
pub(super) struct Cursor {
    /// One block's, and then `u32::MAX`.
    rows: [u32; BLOCK + STEP],
    block: usize,
    /// The first posting there that has not been taken. It is past the block's own only at the list's end.
    next: usize,
    /// The last block that has been asked for.
    fetched: usize,
}

impl Default for Cursor {
    fn default() -> Self {
        Self { rows: [u32::MAX; BLOCK + STEP], block: 0, next: 0, fetched: 0 }
    }
}

/// A list's rows and tfs.
#[derive(Clone, Copy)]
pub(super) struct Sparse<'a> {
    /// Its place in the plan.
    pub list: usize,
    pub blocks: Blocks<'a>,
    pub tfs: &'a [u8],
}

impl Sparse<'_> {
    #[inline(always)]
    fn prefetch_block(&self, block: usize) {
        self.blocks.prefetch_block(block);
        self.blocks.prefetch_table_after(block);
        (1..3).for_each(|line| prefetch(self.tfs, BLOCK * block + 64 * line));
    }
}

impl Cursor {
    /// Starts a list, whose first block has been asked for.
    #[inline(always)]
    pub fn begin(&mut self, list: &Sparse<'_>) {
        self.fetched = 0;
        self.unpack(list, 0);
    }

    #[inline(always)]
    fn unpack(&mut self, list: &Sparse<'_>, block: usize) {
        list.blocks.unpack(block, self.rows.first_chunk_mut().expect("it has a block"));
        (self.block, self.next) = (block, 0);
    }

    /// Starts loading the blocks of some rows, which must not come before those of the last call.
    #[inline(always)]
    pub fn expect(&mut self, list: &Sparse<'_>, rows: Range<u32>) {
        if list.blocks.last_row(self.fetched + 1) < rows.start {
            self.fetched = list.blocks.covering(rows.start, self.fetched) - 1;
            prefetch(list.tfs, BLOCK * (self.fetched + 1));
        }
        while list.blocks.last_row(self.fetched) < rows.end {
            self.fetched += 1;
            list.prefetch_block(self.fetched);
        }
    }

    /// Passes over the postings before a row, and returns the next.
    #[inline(always)]
    pub fn seek(&mut self, kernels: impl Kernels, list: &Sparse<'_>, row: u32) -> usize {
        if self.rows[self.next] < row {
            if list.blocks.last_row(self.block) < row {
                self.unpack(list, list.blocks.covering(row, self.block));
            }
            self.next = self.rank(kernels, row);
        }
        BLOCK * self.block + self.next
    }

    /// Writes the postings of a piece's rows, to whose start it has moved: their rows, counted from that, and the table's
    /// entries for their tfs. It may write [`STEP`] more than it says.
    #[inline(always)]
    pub fn take(
        &mut self,
        kernels: impl Kernels,
        list: &Sparse<'_>,
        rows: Range<u32>,
        table: &Table,
        (offsets, bounds): (&mut [u16], &mut [u8]),
    ) -> usize {
        let mut count = 0;
        loop {
            let is_last = list.blocks.last_row(self.block) >= rows.end;
            let end = if is_last { self.rank(kernels, rows.end) } else { BLOCK };
            let (tfs, mut next) = (&list.tfs[BLOCK * self.block..], self.next);
            let (offsets, bounds) = (&mut offsets[count..], &mut bounds[count..]);
            let room = offsets.as_chunks_mut::<STEP>().0.iter_mut().zip(bounds.as_chunks_mut::<STEP>().0);
            for (offsets, bounds) in room {
                let (own, tfs) = (&self.rows[next..next + STEP], &tfs[next..next + STEP]);
                for half in 0..STEP / LANES {
                    offsets.as_chunks_mut().0[half] = kernels.offsets(&own.as_chunks().0[half], rows.start);
                    bounds.as_chunks_mut().0[half] =
                        kernels.look_up(table, &tfs.as_chunks().0[half].map(|tf| tf.min(15)));
                }
                next += STEP;
                if next >= end {
                    break;
                }
            }
            count += end - self.next;
            if is_last {
                self.next = end;
                return count;
            }
            self.unpack(list, self.block + 1);
        }
    }

    /// How many of the block's rows come before `row`.
    #[inline(always)]
    fn rank(&self, kernels: impl Kernels, row: u32) -> usize {
        let eighths: &[[u32; LANES]; 8] = self.rows.as_chunks().0.first_chunk().expect("it has a block");
        let eighth = eighths[..7].iter().map(|own| usize::from(own[LANES - 1] < row)).sum::<usize>();
        LANES * eighth + kernels.below(&eighths[eighth % 8], row)
    }
}
