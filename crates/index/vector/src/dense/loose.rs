//! Matching rows that were found for one search alone, in no order.
//!
//! Sorting them and giving them a directory of cells would take longer than the search. They are dealt out by the level
//! of their cells instead, in two passes, and each round takes its own.

use std::ops::Range;

use super::DenseSegment;
use crate::{Generation, cells::LEVELS, kernel::Kernel};

/// Things dealt out by level.
pub(super) struct ByLevel<T> {
    /// Where each level's start, and then where the last end.
    starts: [u32; LEVELS + 1],
    pub all: Vec<T>,
}

impl<T: Copy + Default> ByLevel<T> {
    pub fn new(things: &[(T, u8)]) -> Self {
        let (mut starts, mut all) = ([0; LEVELS + 1], vec![T::default(); things.len()]);
        things.iter().for_each(|&(_, level)| starts[usize::from(level)] += 1);
        (1..=LEVELS).for_each(|level| starts[level] += starts[level - 1]);
        for &(thing, level) in things.iter().rev() {
            starts[usize::from(level)] -= 1;
            all[starts[usize::from(level)] as usize] = thing;
        }
        Self { starts, all }
    }

    pub fn at(&self, levels: &Range<u16>) -> &[T] {
        &self.all
            [self.starts[usize::from(levels.start)] as usize..self.starts[usize::from(levels.end)] as usize]
    }
}

/// The entries of those of these rows that are in a generation. `levels` has that of each cell. It need not have cells
/// that were added after the pinned commit.
pub(super) fn by_level(
    segment: &DenseSegment,
    rows: &[u32],
    generation: Generation,
    levels: &[u8],
) -> ByLevel<u32> {
    let mut own = Vec::with_capacity(2 * rows.len());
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
    ByLevel::new(&own)
}

/// The strays among these rows.
pub(super) fn strays(segment: &DenseSegment, rows: &[u32]) -> Vec<u32> {
    let strays = segment.strays();
    rows.iter().copied().filter(|row| strays.contains(row)).collect()
}
