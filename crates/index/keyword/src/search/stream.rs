//! A sparse list's postings in one window, decoded into arrays.

use std::ops::Range;

use super::{
    kernels::{Kernels, LANES},
    plan::List,
    window::Window,
};
use crate::postings::{BLOCK, Blocks, rank_in_block};

/// The rows that are added up between two tests for the end.
const GROUP: usize = 4;

#[derive(Default)]
pub(super) struct Stream {
    /// The rows of whole blocks, and then [`LANES`] times `u32::MAX`.
    rows: Vec<u32>,
    blocks: Range<usize>,
    /// The places of the window's own.
    own: Range<usize>,
    /// A bound on each of their scores, with the same padding.
    bounds: Vec<u8>,
    /// How many of them have been added up.
    done: usize,
}

/// Sets a buffer's length without touching what it has.
#[inline(always)]
fn grow<T: Clone + Default>(buffer: &mut Vec<T>, length: usize) {
    if buffer.len() < length {
        buffer.resize(length.next_power_of_two(), T::default());
    }
}

impl Stream {
    /// Readies it for another list, or for going through the same one again.
    pub fn forget(&mut self) {
        self.blocks = 0..0;
    }

    /// Windows must ascend.
    #[inline(always)]
    pub fn load(&mut self, kernels: impl Kernels, list: &List<'_>, blocks: &Blocks<'_>, window: &Window) {
        let first = blocks.covering(window.rows.start, self.blocks.end.saturating_sub(1));
        let last = blocks.covering(window.rows.end - 1, first);
        grow(&mut self.rows, (last + 1 - first) * BLOCK + LANES);
        let decoded = self.rows.as_chunks_mut().0;
        let is_kept = self.blocks.contains(&first);
        if is_kept && first > self.blocks.start {
            decoded[0] = decoded[first - self.blocks.start];
        }
        for (block, rows) in (first..=last).zip(decoded.iter_mut()).skip(usize::from(is_kept)) {
            list.postings.prefetch_block_tfs(block);
            blocks.unpack(block, rows);
        }
        self.blocks = first..last + 1;
        let end = (last - first) * BLOCK + rank_in_block(&decoded[last - first], window.rows.end);
        let start = rank_in_block(&decoded[0], window.rows.start);
        self.begin(start..end);
        self.rows[self.blocks.len() * BLOCK..][..LANES].fill(u32::MAX);
        let tfs = &list.postings.small_tfs[first * BLOCK + self.own.start..];
        let groups = self.rows[self.own.start..].as_chunks().0.iter().zip(tfs.as_chunks().0);
        let bounds = self.bounds[..self.own.len().next_multiple_of(LANES)].as_chunks_mut().0;
        for (bounds, (rows, tfs)) in bounds.iter_mut().zip(groups) {
            *bounds = kernels.bounds(rows, tfs, list.weight * window.scale, window);
        }
    }

    /// Takes the rows that `list` appends, as if each had the least score.
    #[inline(always)]
    pub fn load_rows(&mut self, list: impl FnOnce(&mut Vec<u32>)) {
        self.rows.clear();
        list(&mut self.rows);
        self.begin(0..self.rows.len());
        self.bounds[self.own.clone()].fill(1);
        self.rows.extend([u32::MAX; LANES]);
    }

    #[inline(always)]
    fn begin(&mut self, own: Range<usize>) {
        grow(&mut self.bounds, own.len() + LANES);
        (self.own, self.done) = (own, 0);
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.rows.capacity() * size_of::<u32>() + self.bounds.capacity()
    }

    pub fn len(&self) -> usize {
        self.own.len()
    }

    /// All the rows and their bounds, with the padding.
    #[inline(always)]
    pub fn padded(&self) -> (&[u32], &[u8]) {
        (&self.rows[self.own.start..], &self.bounds)
    }

    /// Visits the next rows, up to `end`, each with its bound, and returns their places. It also visits a few more
    /// with bounds of 0, which spares a branch that could not be foreseen. `end` must be within the window.
    #[inline(always)]
    pub fn advance(&mut self, end: u32, mut visit: impl FnMut(u32, u8)) -> Range<usize> {
        let (start, mut done) = (self.done, self.done);
        let rows = self.rows[self.own.start + start..].as_chunks::<GROUP>().0;
        for (rows, bounds) in rows.iter().zip(self.bounds[start..].as_chunks::<GROUP>().0) {
            if rows[GROUP - 1] >= end {
                for at in 0..GROUP - 1 {
                    visit(rows[at], std::hint::select_unpredictable(rows[at] < end, bounds[at], 0));
                    done += usize::from(rows[at] < end);
                }
                break;
            }
            (0..GROUP).for_each(|at| visit(rows[at], bounds[at]));
            done += GROUP;
        }
        self.done = done;
        start..done
    }

    /// Gives new bounds to the rows at these places.
    #[inline(always)]
    pub fn replace(&mut self, places: Range<usize>, mut bound: impl FnMut(u32) -> u8) {
        let rows = &self.rows[self.own.start..][places.clone()];
        rows.iter().zip(&mut self.bounds[places]).for_each(|(&row, own)| *own = bound(row));
    }
}
