//! A rare list's postings in one window, decoded into arrays.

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
    /// Those that were added up last.
    done: Range<usize>,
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
        (self.own, self.done) = (start..end, 0..0);
        grow(&mut self.bounds, self.own.len() + LANES);
        self.rows[self.blocks.len() * BLOCK..][..LANES].fill(u32::MAX);
        let tfs = &list.postings.small_tfs[first * BLOCK + self.own.start..];
        let groups = self.rows[self.own.start..].as_chunks().0.iter().zip(tfs.as_chunks().0);
        let bounds = self.bounds[..self.own.len().next_multiple_of(LANES)].as_chunks_mut().0;
        for (bounds, (rows, tfs)) in bounds.iter_mut().zip(groups) {
            *bounds = kernels.bounds(rows, tfs, list.weight * window.scale, window);
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.rows.capacity() * size_of::<u32>() + self.bounds.capacity()
    }

    pub fn len(&self) -> usize {
        self.own.len()
    }

    /// Visits those of some ascending rows of the window that the list has, by their places, with their postings.
    #[inline(always)]
    pub fn find(&self, rows: &[u32], mut visit: impl FnMut(usize, usize)) {
        let (Some(&first), Some(&last), own) = (rows.first(), rows.last(), &self.rows[self.own.clone()])
        else {
            return;
        };
        let (start, end) = (own.partition_point(|&row| row < first), own.partition_point(|&row| row <= last));
        let (own, first_posting) = (&own[start..end], self.blocks.start * BLOCK + self.own.start + start);
        if own.len() < rows.len() {
            for (posting, row) in (first_posting..).zip(own) {
                _ = rows.binary_search(row).map(|place| visit(place, posting));
            }
        } else {
            for (place, row) in rows.iter().enumerate() {
                _ = own.binary_search(row).map(|at| visit(place, first_posting + at));
            }
        }
    }

    /// Visits the next rows, up to `end`, each with its bound. It also visits a few more
    /// with bounds of 0, which spares a branch that could not be foreseen. `end` must be within the window.
    #[inline(always)]
    pub fn advance(&mut self, end: u32, mut visit: impl FnMut(u32, u8)) {
        let (start, mut done) = (self.done.end, self.done.end);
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
        self.done = start..done;
    }

    /// The rows of the last [`Self::advance`].
    #[inline(always)]
    pub fn last_rows(&self) -> &[u32] {
        &self.rows[self.own.start..][self.done.clone()]
    }
}
