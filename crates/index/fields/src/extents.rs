//! The least and greatest code in each group of a column's rows, and in each block of 64.
//!
//! Where rows are [sorted](crate::order) by a column, or by one that goes with it, these settle a condition for most
//! groups: none of the rows meets it, or all do.

use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::{GROUP_ROWS, prefetch};

use crate::{segment::Field, sweep::Column};

pub(crate) const GROUP_BLOCKS: usize = (GROUP_ROWS / Block::BITS) as usize;
/// The extents that are compared at once. They fill a cache line.
const LANES: usize = GROUP_BLOCKS;

type Extent = (u16, u16);

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Line {
    least: [u16; LANES],
    greatest: [u16; LANES],
}

pub(crate) struct Extents {
    count: usize,
    of_groups: Vec<Line>,
    /// A line for each group. Empty unless blocks are far narrower than their groups, as when a group is sorted.
    of_blocks: Vec<Line>,
}

/// A bit for each group.
pub(crate) struct Groups {
    /// Some of its rows may meet a condition.
    pub some: FixedBitSet,
    /// They all do.
    pub all: FixedBitSet,
}

impl Extents {
    /// Nothing, if most groups span most codes.
    pub fn new(field: &Field<'_>) -> Option<Self> {
        let point = |code: u16| (code, code);
        let blocks: Vec<Extent> = match field.noted().column()? {
            Column::Narrow(codes) => {
                codes.chunks(64).map(|own| join(own.iter().map(|&code| point(code.into())))).collect()
            }
            Column::Wide(codes) => codes
                .chunks(64)
                .map(|own| join(own.iter().map(|&code| point(u16::from_le_bytes(code)))))
                .collect(),
        };
        let groups = Vec::from_iter(blocks.chunks(GROUP_BLOCKS).map(|own| join(own.iter().copied())));
        let mean_width = |all: &[Extent]| {
            let width = |&(least, greatest): &Extent| usize::from(greatest - least).min(field.term_count());
            all.iter().map(width).sum::<usize>() as f32 / all.len() as f32
        };
        let lines = |all: &[Extent]| Vec::from_iter(all.chunks(LANES).map(Line::new));
        let are_blocks_narrow = 2.0 * mean_width(&blocks) < mean_width(&groups);
        (mean_width(&groups) < 0.75 * field.term_count() as f32).then(|| Self {
            count: groups.len(),
            of_groups: lines(&groups),
            of_blocks: if are_blocks_narrow { lines(&blocks) } else { Vec::new() },
        })
    }

    /// For a condition with these ranges of codes, which are not empty.
    pub fn groups(&self, ranges: &[Range<usize>]) -> Groups {
        let mut some = FixedBitSet::with_capacity(self.count);
        let mut all = some.clone();
        let blocks = some.as_mut_slice().iter_mut().zip(all.as_mut_slice());
        for ((some, all), lines) in blocks.zip(self.of_groups.chunks(64 / LANES)) {
            for (first, line) in (0..).step_by(LANES).zip(lines) {
                prefetch(std::ptr::from_ref(line).wrapping_add(16));
                let [overlapping, covered] = line.compare(ranges);
                *some |= Block::from(overlapping) << first;
                *all |= Block::from(overlapping & covered) << first;
            }
        }
        Groups { some, all }
    }

    pub fn has_blocks(&self) -> bool {
        !self.of_blocks.is_empty()
    }

    /// A bit for each of a group's blocks that may have a row with one of these codes.
    pub fn blocks(&self, group: usize, ranges: &[Range<usize>]) -> u16 {
        self.of_blocks[group].compare(ranges)[0]
    }

    pub fn prefetch_blocks(&self, group: usize) {
        prefetch(self.of_blocks.as_ptr().wrapping_add(group));
    }
}

/// That of none, which overlaps no range, runs from the greatest code to the least.
fn join(extents: impl Iterator<Item = Extent>) -> Extent {
    extents.fold((u16::MAX, 0), |all, own| (all.0.min(own.0), all.1.max(own.1)))
}

impl Line {
    fn new(extents: &[Extent]) -> Self {
        let own = |lane: usize| join(extents.get(lane).into_iter().copied());
        Self {
            least: std::array::from_fn(|lane| own(lane).0),
            greatest: std::array::from_fn(|lane| own(lane).1),
        }
    }

    /// A bit for each extent that overlaps a range, and one for each that lies within a range.
    #[inline]
    fn compare(&self, ranges: &[Range<usize>]) -> [u16; 2] {
        let bits: [u16; LANES] = std::array::from_fn(|lane| 1 << lane);
        let mut overlapping = [0; LANES];
        let mut covered = [0; LANES];
        for codes in ranges {
            let first = codes.start as u16;
            let last = (codes.end - 1) as u16;
            for lane in 0..LANES {
                let bit_if = |condition: bool| u16::from(condition).wrapping_neg() & bits[lane];
                overlapping[lane] |= bit_if((first <= self.greatest[lane]) & (self.least[lane] <= last));
                covered[lane] |= bit_if((first <= self.least[lane]) & (self.greatest[lane] <= last));
            }
        }
        [overlapping, covered].map(|lanes| lanes.into_iter().fold(0, |all, own| all | own))
    }
}
