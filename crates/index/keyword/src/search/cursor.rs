//! Goes through a sparse list's postings, a piece at a time.

use std::ops::Range;

use super::{
    kernels::{Kernels, LANES},
    window::Table,
};
use crate::{
    encoding::prefetch,
    postings::{BLOCK, Blocks, PEAKS_AT_ONCE},
};

/// How many blocks ahead one is asked for.
const AHEAD: usize = 3;
/// A block within so many rows is *crowded*: a piece often has more of its postings than one step takes.
const CROWDED_ROWS: u32 = 256 << 10;
/// The steps that take a whole block.
const ALL_STEPS: usize = BLOCK / LANES;

#[derive(Clone)]
#[repr(C, align(64))]
pub(super) struct Cursor {
    /// One block's, and then `u32::MAX`.
    rows: [u32; 2 * BLOCK],
    block: usize,
    /// No later row is in that block.
    last_row: u32,
    is_crowded: bool,
    /// The first posting there that has not been taken. It is past the block's own only at the list's end.
    next: usize,
    /// The blocks before this one have been asked for, or passed.
    fetched: usize,
}

impl Default for Cursor {
    fn default() -> Self {
        Self { rows: [u32::MAX; _], block: 0, last_row: 0, is_crowded: false, next: 0, fetched: 0 }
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

impl Cursor {
    /// Starts a list, whose first block has been asked for.
    #[inline(always)]
    pub fn begin(&mut self, kernels: impl Kernels, list: &Sparse<'_>, row: u32) {
        self.fetched = 1;
        self.unpack(kernels, list, 0);
        self.expect(list, row);
    }

    #[inline(always)]
    fn unpack(&mut self, kernels: impl Kernels, list: &Sparse<'_>, block: usize) {
        self.fetched = self.fetched.max(block + 1);
        self.fetch_before(list, block + 1 + AHEAD);
        (self.block, self.last_row, self.next) = (block, list.blocks.last_row(block), 0);
        let rows = self.last_row - block.checked_sub(1).map_or(0, |before| list.blocks.last_row(before));
        self.is_crowded = rows < CROWDED_ROWS;
        kernels.unpack(&list.blocks, block, self.rows.first_chunk_mut().expect("it has a block"));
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
        if self.last_row < row {
            self.unpack(kernels, list, list.blocks.covering(row, self.block));
        }
        self.next = self.rank(kernels, row);
    }

    /// Writes the postings of a piece's rows, to whose start it has moved. If that has gaps, `slots` are its quads'. It may
    /// write a block more than it says.
    ///
    /// A branch on the unpacked rows is settled late, and so is dear when it is guessed wrong. Here one is taken only where
    /// it is easy to guess.
    #[inline(always)]
    pub fn take(
        &mut self,
        kernels: impl Kernels,
        list: &Sparse<'_>,
        rows: Range<u32>,
        slots: Option<&[u8; PEAKS_AT_ONCE]>,
        mut room: Room<'_>,
    ) -> usize {
        let mut count = 0;
        while self.last_row < rows.end {
            let left = BLOCK - self.next;
            self.step::<ALL_STEPS>(kernels, list, (rows.start, slots), left, (&mut room, &mut count));
            self.unpack(kernels, list, self.block + 1);
        }
        if self.is_crowded {
            let own = self.rank(kernels, rows.end) - self.next;
            self.step::<ALL_STEPS>(kernels, list, (rows.start, slots), own, (&mut room, &mut count));
            return count;
        }
        loop {
            let own = kernels.below(self.rows[self.next..].first_chunk().expect("they run on"), rows.end);
            self.step::<1>(kernels, list, (rows.start, slots), own, (&mut room, &mut count));
            if own < LANES {
                return count;
            }
        }
    }

    /// Writes the next `passed` postings of its block, but for those in gaps. The steps must cover them.
    #[inline(always)]
    fn step<const STEPS: usize>(
        &mut self,
        kernels: impl Kernels,
        list: &Sparse<'_>,
        (first_row, slots): (u32, Option<&[u8; PEAKS_AT_ONCE]>),
        passed: usize,
        (room, count): (&mut Room<'_>, &mut usize),
    ) {
        let (first, lanes) = (self.next.min(BLOCK), STEPS * LANES);
        let own: &[_; STEPS] = self.rows[first..].as_chunks().0.first_chunk().expect("they run on");
        // All steps start within a block only if it reaches past a quad. The list's rows then take over 64 bytes, and
        // those and the buffer's padding follow the tfs.
        let own_tfs = list.tfs[BLOCK * self.block + first..][..lanes].as_chunks::<LANES>().0;
        let (offsets, tfs, bounds) = (
            &mut room.offsets[*count..][..lanes],
            &mut room.tfs[*count..][..lanes],
            &mut room.bounds[*count..][..lanes],
        );
        let mut written = 0;
        for step in 0..STEPS {
            let at = if slots.is_some() { written.min(step * LANES) } else { step * LANES };
            let (own, own_tfs) = match slots {
                Some(slots) => {
                    let (kept, count) = kernels.keep((&own[step], own_tfs[step]), first_row, slots);
                    written += count;
                    kept
                }
                None => (kernels.offsets(&own[step], first_row), own_tfs[step]),
            };
            offsets[at..][..LANES].copy_from_slice(&own);
            tfs[at..][..LANES].copy_from_slice(&own_tfs);
            bounds[at..][..LANES].copy_from_slice(&kernels.bounds(&room.table, own_tfs));
        }
        self.next = first + passed;
        *count += if slots.is_some() { written } else { passed };
    }

    /// How many of the block's rows come before `row`.
    #[inline(always)]
    fn rank(&self, kernels: impl Kernels, row: u32) -> usize {
        let (rows, mut step) = (self.rows.as_chunks::<LANES>().0, 0);
        for own in &rows[..ALL_STEPS - 1] {
            step += usize::from(own[LANES - 1] < row);
        }
        LANES * step + kernels.below(&rows[step % ALL_STEPS], row)
    }
}
