//! The postings that the rare lists have in one window, each with a bound on its score.

use std::ops::Range;

use super::{
    kernels::{Kernels, LANES},
    plan::List,
    window::{Window, ZONES, Zone},
};
use crate::postings::{BLOCK, Blocks, rank_in_block};

/// A posting's row, counted from [`Window::base`], above a byte that bounds its score. Entries order as their rows do.
pub(super) type Entry = u32;
pub(super) const ROW_SHIFT: u32 = u8::BITS;

/// The entries of one rare list.
#[derive(Default)]
pub(super) struct Stream {
    /// The rows of whole blocks. Those in the window are turned into entries, and followed by [`LANES`] copies of `u32::MAX`.
    entries: Vec<Entry>,
    blocks: Range<usize>,
    /// The places of the window's own.
    own: Range<usize>,
    /// The first that has not been taken.
    next: usize,
    /// For each zone, a place at or before its first.
    zone_starts: [u32; ZONES],
}

/// Gives a buffer at least this length, without touching what it has.
#[inline(always)]
pub(super) fn grow<T: Clone>(buffer: &mut Vec<T>, length: usize, filler: T) {
    if buffer.len() < length {
        buffer.resize(length.next_power_of_two(), filler);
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
        self.blocks = first..last + 1;
        grow(&mut self.entries, self.blocks.len() * BLOCK + 2 * LANES, 0);
        let decoded = self.entries.as_chunks_mut().0;
        for (block, rows) in self.blocks.clone().zip(decoded.iter_mut()) {
            blocks.unpack(block, rows);
        }
        let end = (last - first) * BLOCK + rank_in_block(&decoded[last - first], window.rows.end);
        self.next = rank_in_block(&decoded[0], window.rows.start);
        (self.own, self.zone_starts) = (self.next..end.max(self.next), [self.next as u32; ZONES]);

        let tfs = list.postings.small_tfs[first * BLOCK + self.next..].as_chunks().0;
        let rows = self.entries[self.next..][..self.own.len().next_multiple_of(LANES)].as_chunks_mut().0;
        for (rows, tfs) in rows.iter_mut().zip(tfs) {
            *rows = kernels.entries(rows, tfs, list.weight * window.scale, window);
        }
        self.entries[self.own.end..][..LANES].fill(u32::MAX);
    }

    /// Starts loading the blocks after the window's, and half as many again, since later rows are longer.
    #[inline(always)]
    pub fn prefetch_next(&self, list: &List<'_>) {
        list.postings.prefetch_blocks(self.blocks.end..self.blocks.end + self.blocks.len() * 3 / 2);
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.entries.capacity() * size_of::<Entry>()
    }

    pub fn len(&self) -> usize {
        self.own.len()
    }

    /// Visits those of some ascending rows of the window that the list has, by their places, with their postings
    /// and bounds.
    #[inline(always)]
    pub fn find(
        &self,
        kernels: impl Kernels,
        rows: &[u32],
        window: &Window,
        mut visit: impl FnMut(usize, usize, u8),
    ) {
        let (mut at, mut place) = (0, 0);
        while let Some(&row) = rows.get(place) {
            let row = row - window.base;
            at = self.zone_starts[(row >> window.zone_shift) as usize % ZONES].max(at);
            for entries in self.entries[at as usize..].as_chunks().0 {
                let below = kernels.leading_below(entries, row << ROW_SHIFT);
                at += below as u32;
                if below < LANES {
                    break;
                }
            }
            let entry = self.entries[at as usize];
            if entry >> ROW_SHIFT == row {
                visit(place, self.blocks.start * BLOCK + at as usize, entry as u8);
            }
            place += 1;
            // A long query has far more finalists than most of its lists have postings.
            let is_passed = |row: &u32| row - window.base < entry >> ROW_SHIFT;
            if rows.get(place + 1).is_some_and(is_passed) {
                place += rows[place..].partition_point(is_passed);
            }
        }
    }

    /// Copies the next entries that are in a zone to the start of `out`, with their rows counted from the zone's
    /// first, and returns how many those are. It also overwrites up to [`LANES`] more, which spares a branch that
    /// could not be foreseen.
    #[inline(always)]
    pub fn take(&mut self, kernels: impl Kernels, zone: &Zone, out: &mut [Entry]) -> usize {
        let (first, end, mut count) = (zone.rows.start << ROW_SHIFT, zone.rows.end << ROW_SHIFT, 0);
        // The zones before it may have been passed over.
        if self.entries[self.next] < first {
            for entries in self.entries[self.next..].as_chunks().0 {
                let below = kernels.leading_below(entries, first);
                self.next += below;
                if below < LANES {
                    break;
                }
            }
        }
        self.zone_starts[zone.place % ZONES] = self.next as u32;
        let own = &self.entries[self.next..];
        for (entries, out) in own.as_chunks::<LANES>().0.iter().zip(out.as_chunks_mut::<LANES>().0) {
            *out = std::array::from_fn(|lane| entries[lane].wrapping_sub(first));
            let below = kernels.leading_below(entries, end);
            count += below;
            if below < LANES {
                break;
            }
        }
        self.next += count;
        count
    }
}
