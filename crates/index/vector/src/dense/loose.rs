//! Matching rows that were found for one search alone, in no order.
//!
//! Sorting them and giving them a directory of cells would take longer than the search. They are dealt out by the level
//! of their cells instead, in two passes, and each round takes its own.

use std::ops::Range;

use super::DenseSegment;
use crate::{Generation, cells::LEVELS, kernel::Kernel};

/// The entries of one segment's rows of one generation.
pub(super) struct ByLevel {
    /// Where each level's rows start, and then where the last end.
    starts: [u32; LEVELS + 1],
    rows: Vec<u32>,
}

impl ByLevel {
    /// `levels` has that of each cell. It need not have cells that were added after the pinned commit.
    pub fn new(segment: &DenseSegment, rows: &[u32], generation: Generation, levels: &[u8]) -> Self {
        let (mut starts, mut own) = ([0; LEVELS + 1], Vec::with_capacity(2 * rows.len()));
        let (shelved, seconds) = (segment.directory.entries_of(generation), segment.second_entries(rows));
        Kernel::best().run(
            #[inline(always)]
            || {
                for (entries, shelved) in [rows, &seconds].into_iter().zip(shelved) {
                    for &entry in entries.iter().filter(|entry| shelved.contains(entry)) {
                        let level = levels.get(usize::from(segment.directory.cell_of(entry)));
                        own.extend(level.map(|&level| (entry, level)));
                    }
                }
            },
        );
        own.iter().for_each(|&(_, level)| starts[usize::from(level)] += 1);
        (1..=LEVELS).for_each(|level| starts[level] += starts[level - 1]);
        let mut rows = vec![0; own.len()];
        for (row, level) in own {
            starts[usize::from(level)] -= 1;
            rows[starts[usize::from(level)] as usize] = row;
        }
        Self { starts, rows }
    }

    pub fn at(&self, levels: &Range<u16>) -> &[u32] {
        &self.rows
            [self.starts[usize::from(levels.start)] as usize..self.starts[usize::from(levels.end)] as usize]
    }
}

/// The strays among these rows.
pub(super) fn strays(segment: &DenseSegment, rows: &[u32]) -> Vec<u32> {
    let strays = segment.strays();
    rows.iter().copied().filter(|row| strays.contains(row)).collect()
}
