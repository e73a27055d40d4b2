//! A counting sort by level.

use std::ops::Range;

use crate::cells::LEVELS;

/// Things dealt out by level.
pub(super) struct ByLevel<T> {
    /// Where each level's start, and then where the last end.
    starts: [u32; LEVELS + 1],
    all: Vec<T>,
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
