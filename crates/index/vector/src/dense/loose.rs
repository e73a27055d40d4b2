//! Matching rows that were found for one search alone, in no order.
//!
//! Sorting them and giving them a directory of cells would take longer than the search, and most are in cells that it
//! will not scan. So each comes with its cells, their levels are noted in one pass, and each round picks its own by SIMD.

use std::ops::Range;

use tidemark_fields::bytes_within;

use super::DenseSegment;
use crate::{Generation, kernel::Kernel};

/// A row with the cells of its entries. Finding those takes three cache misses, so it is worth keeping.
#[derive(Clone, Copy)]
pub struct LooseRow {
    pub row: u32,
    pub cells: [u16; 2],
}

/// No codebook has so many cells.
const NO_CELL: u16 = u16::MAX;

impl DenseSegment {
    /// Asks for what [`Self::loose_rows`] reads first.
    #[inline]
    pub fn prefetch_loose(&self, row: u32) {
        self.prefetch_second(row);
        self.directory.prefetch_cell_of(row);
    }

    pub fn loose_rows(&self, rows: &[u32]) -> Vec<LooseRow> {
        /// The lines of this many rows wait in the cache together.
        const BATCH: usize = 512;
        let mut loose = Vec::with_capacity(rows.len());
        for rows in rows.chunks(BATCH) {
            let seconds = Vec::from_iter(self.second_entries(rows));
            seconds.iter().flatten().chain(rows).for_each(|&entry| self.directory.prefetch_cell_of(entry));
            Kernel::best().run(
                #[inline(always)]
                || {
                    for (&row, second) in rows.iter().zip(seconds) {
                        let second = second.map_or(NO_CELL, |entry| self.directory.cell_of(entry));
                        loose.push(LooseRow { row, cells: [self.directory.cell_of(row), second] });
                    }
                },
            );
        }
        loose
    }
}

/// The levels of one segment's loose rows under one generation.
pub(super) struct Levelled {
    /// Two for each row. They mean nothing for an entry that is not in one of the generation's cells.
    levels: Vec<u8>,
    /// The generation's rows.
    rows: Range<u32>,
    cells: usize,
}

/// The first or second entry of a row.
pub(super) struct Picked {
    pub row: u32,
    pub is_second: bool,
    pub level: u8,
}

impl Levelled {
    /// `levels` has that of each cell. It need not have cells that were added after the pinned commit.
    pub fn new(segment: &DenseSegment, rows: &[LooseRow], generation: Generation, levels: &[u8]) -> Self {
        let level = |cell: u16| levels[usize::from(cell).min(levels.len() - 1)];
        Self {
            levels: Vec::from_iter(rows.iter().map(|loose| loose.cells.map(level))).into_flattened(),
            rows: segment.directory.rows_of(generation),
            cells: levels.len(),
        }
    }

    /// Adds the entries at these levels. It takes the same segment and rows.
    pub fn pick(
        &self,
        segment: &DenseSegment,
        rows: &[LooseRow],
        levels: &Range<u16>,
        picked: &mut Vec<Picked>,
    ) {
        for place in bytes_within(&self.levels, levels.start as u8, (levels.end - 1) as u8).ones() {
            let (LooseRow { row, cells }, is_second) = (rows[place / 2], place % 2 == 1);
            if self.rows.contains(&row) && usize::from(cells[place % 2]) < self.cells {
                // Either kind may come, so this takes no branch.
                segment.prefetch_second(if is_second { row } else { 0 });
                picked.push(Picked { row, is_second, level: self.levels[place] });
            }
        }
    }
}
