//! Goes through a sparse list's postings, a piece at a time.

use std::ops::Range;

use super::{
    kernels::{Kernels, LANES, Out},
    window::Table,
};
use crate::{
    encoding::prefetch,
    postings::{BLOCK, Blocks, PEAKS_AT_ONCE},
};

/// How many blocks ahead one is asked for.
const AHEAD: usize = 3;
/// The postings that are copied between two tests for the end.
const STEP: usize = 2 * LANES;

#[derive(Clone)]
pub(super) struct Cursor {
    /// One block's, and then `u32::MAX`.
    rows: [u32; BLOCK + STEP],
    block: usize,
    /// The first posting there that has not been taken. It is past the block's own only at the list's end.
    next: usize,
    /// The blocks before this one have been asked for, or passed.
    fetched: usize,
}

impl Default for Cursor {
    fn default() -> Self {
        Self { rows: [u32::MAX; _], block: 0, next: 0, fetched: 0 }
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

/// Where a piece's postings go.
pub(super) struct Room<'r> {
    pub offsets: &'r mut [u16],
    pub tfs: &'r mut [u8],
    /// The table's entries for their tfs, up to 15.
    pub bounds: &'r mut [u8],
    pub table: Table,
}

impl Room<'_> {
    #[inline(always)]
    fn at(&mut self, place: usize) -> Out<'_> {
        let lanes = place..place + LANES;
        Out {
            offsets: self.offsets[lanes.clone()].first_chunk_mut().expect("they are so many"),
            tfs: self.tfs[lanes.clone()].first_chunk_mut().expect("they are so many"),
            bounds: self.bounds[lanes].first_chunk_mut().expect("they are so many"),
        }
    }
}

impl Cursor {
    /// Starts a list, whose first block has been asked for.
    #[inline(always)]
    pub fn begin(&mut self, list: &Sparse<'_>, row: u32) {
        self.fetched = 1;
        self.unpack(list, 0);
        self.expect(list, row);
    }

    #[inline(always)]
    fn unpack(&mut self, list: &Sparse<'_>, block: usize) {
        self.fetched = self.fetched.max(block + 1);
        self.fetch_before(list, block + 1 + AHEAD);
        list.blocks.unpack(block, self.rows.first_chunk_mut().expect("it has a block"));
        (self.block, self.next) = (block, 0);
    }

    #[inline(always)]
    fn fetch_before(&mut self, list: &Sparse<'_>, end: usize) {
        while self.fetched < end.min(list.blocks.blocks()) {
            list.blocks.prefetch_block(self.fetched);
            list.blocks.prefetch_table_after(self.fetched);
            (1..3).for_each(|line| prefetch(list.tfs, BLOCK * self.fetched + 64 * line));
            self.fetched += 1;
        }
    }

    /// Starts loading the blocks from a later row on, if they are far away.
    #[inline(always)]
    pub fn expect(&mut self, list: &Sparse<'_>, row: u32) {
        if list.blocks.last_row(self.fetched - 1) < row {
            self.fetched = list.blocks.covering(row, self.fetched);
            prefetch(list.tfs, BLOCK * self.fetched);
            self.fetch_before(list, self.fetched + 2);
        }
    }

    /// Passes over the postings before a row.
    #[inline(always)]
    pub fn seek(&mut self, kernels: impl Kernels, list: &Sparse<'_>, row: u32) {
        if list.blocks.last_row(self.block) < row {
            self.unpack(list, list.blocks.covering(row, self.block));
        }
        self.next = self.rank(kernels, row);
    }

    /// Writes the postings of a piece's rows, to whose start it has moved. If that has gaps, `slots` are its quads'. It may
    /// write a [`STEP`] more than it says.
    #[inline(always)]
    pub fn take(
        &mut self,
        kernels: impl Kernels,
        list: &Sparse<'_>,
        rows: Range<u32>,
        slots: Option<&[u8; PEAKS_AT_ONCE]>,
        mut room: Room<'_>,
    ) -> usize {
        let (mut count, table) = (0, room.table);
        loop {
            // A branch on this is settled far sooner than one on the rows.
            let ends_here = list.blocks.last_row(self.block) >= rows.end;
            let (first, tfs) = (self.next, &list.tfs[BLOCK * self.block..]);
            let end = if ends_here { self.rank(kernels, rows.end) } else { BLOCK };
            let mut next = first;
            loop {
                let (own, tfs) =
                    (self.rows[next..next + STEP].as_chunks().0, tfs[next..next + STEP].as_chunks().0);
                for half in 0..STEP / LANES {
                    let (own, tfs) = (&own[half], tfs[half]);
                    let bounds = kernels.look_up(&table, &tfs.map(|tf| tf.min(15)));
                    if let Some(slots) = slots {
                        count += kernels.keep((own, tfs, bounds), rows.start, slots, room.at(count));
                    } else {
                        let out = room.at(count + next - first + LANES * half);
                        (*out.offsets, *out.tfs, *out.bounds) =
                            (kernels.offsets(own, rows.start), tfs, bounds);
                    }
                }
                next += STEP;
                if next >= end {
                    break;
                }
            }
            count += if slots.is_none() { end - first } else { 0 };
            if ends_here {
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
