//! Adds up the rare lists' bounds in one zone, posting by posting.

use zerocopy::IntoBytes;

use super::{
    kernels::{Kernels, LANES, Sums},
    plan::Plan,
    stream::{Entry, ROW_SHIFT, Stream, grow},
    window::{Window, Zone},
};
use crate::postings::{QUAD, STRETCH};

/// The strips of the largest zone.
pub(super) const STRIPS: usize = QUAD * STRETCH;
/// The entries that are added between two tests for the end.
const STEP: usize = 8;
/// Entries that add nothing, each to a row of its own so that none waits for another.
const FILLERS: [Entry; LANES] = {
    let (mut fillers, mut row) = ([0; LANES], 0);
    while row < LANES {
        (fillers[row], row) = ((row as u32) << ROW_SHIFT, row + 1);
    }
    fillers
};
/// There is a sum for any row of 16 bits, so that none has to be checked. Only a zone's are used.
const REACH: usize = 1 << u16::BITS;
/// From this many entries on, it is quicker to clear whole strips.
const MANY: usize = 192;

#[derive(Default)]
pub(super) struct Scatter {
    /// One for each rare list, and any that other segments needed.
    streams: Vec<Stream>,
    lists: usize,
    /// All lists' entries in the zone, and how many there are, with some that add nothing to make whole steps.
    entries: Vec<Entry>,
    count: usize,
    /// For each of those, its row's sum once it had been added.
    reached: Vec<u8>,
    /// Between zones they are 0.
    sums: Vec<Sums>,
}

impl Scatter {
    pub fn begin_segment(&mut self, plan: &Plan<'_>) {
        self.sums.resize(REACH / size_of::<Sums>(), Sums::ZERO);
        self.lists = plan.rare.len();
        self.streams.resize_with(self.streams.len().max(self.lists), Stream::default);
        self.streams[..self.lists].iter_mut().for_each(Stream::forget);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.entries) + self.streams.iter().map(Stream::bytes).sum::<usize>()
    }

    /// One for each rare list.
    #[inline(always)]
    pub fn streams(&self) -> &[Stream] {
        &self.streams[..self.lists]
    }

    /// Decodes a window's postings, and returns how many there are.
    #[inline(always)]
    pub fn load(&mut self, kernels: impl Kernels, plan: &Plan<'_>, window: &Window) -> usize {
        let mut postings = 0;
        for (&(index, blocks), stream) in plan.rare.iter().zip(&mut self.streams) {
            stream.load(kernels, &plan.lists[index], &blocks, window);
            stream.prefetch_next(&plan.lists[index]);
            postings += stream.len();
        }
        grow(&mut self.entries, postings + LANES, 0);
        postings
    }

    /// Adds up the next zone. Returns a bit for each strip in which some sum reaches what its quad `needs`, if those
    /// are given.
    #[inline(always)]
    pub fn add(&mut self, kernels: impl Kernels, zone: &Zone, needs: Option<&[u8; STRETCH]>) -> u64 {
        let mut count = 0;
        for stream in &mut self.streams[..self.lists] {
            count += stream.take(kernels, zone, &mut self.entries[count..]);
        }
        self.count = count.next_multiple_of(STEP);
        if count == 0 {
            return 0;
        }
        self.entries[count..][..LANES].copy_from_slice(&FILLERS);
        grow(&mut self.reached, count + LANES, 0);
        self.reached[count..][..LANES].fill(0);
        let (sums, steps) = (by_row(&mut self.sums), in_steps(&self.entries[..self.count]));
        for (step, reached) in steps.iter().zip(self.reached.as_chunks_mut::<STEP>().0) {
            for (entry, reached) in step.iter().zip(reached) {
                let sum = &mut sums[row_of(entry)];
                *sum = sum.saturating_add(entry[0]);
                *reached = *sum;
            }
        }
        let entries = self.entries[..count.next_multiple_of(LANES)].as_chunks().0;
        needs.map_or(0, |needs| kernels.strips_reaching(entries, self.reached.as_chunks().0, needs))
    }

    #[inline(always)]
    pub fn sums(&self) -> &[[Sums; QUAD]; STRETCH] {
        self.sums.as_chunks().0.first_chunk().expect("a segment has begun")
    }

    /// Undoes [`Self::add`].
    #[inline(always)]
    pub fn clear(&mut self, zone: &Zone) {
        if self.count >= MANY {
            return self.sums[..QUAD * zone.quads.len()].fill(Sums::ZERO);
        }
        let sums = by_row(&mut self.sums);
        for step in in_steps(&self.entries[..self.count]) {
            step.iter().for_each(|entry| sums[row_of(entry)] = 0);
        }
    }
}

/// As bytes, so that the row and the bound each take one load and nothing more.
#[inline(always)]
fn in_steps(entries: &[Entry]) -> &[[[u8; 4]; STEP]] {
    const { assert!(cfg!(target_endian = "little") && ROW_SHIFT == 8) };
    entries.as_bytes().as_chunks().0.as_chunks().0
}

#[inline(always)]
fn row_of(entry: &[u8; 4]) -> usize {
    u16::from_le_bytes([entry[1], entry[2]]).into()
}

#[inline(always)]
fn by_row(sums: &mut [Sums]) -> &mut [u8; REACH] {
    sums.as_mut_bytes().first_chunk_mut().expect("a segment has begun")
}
