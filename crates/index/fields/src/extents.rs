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

/// With more ranges of codes than this, a table look-up for each extent is quicker than comparing it with them all.
const FEW_RANGES: usize = 6;

/// For any four bits, a whole block of each.
static MASKS: [[Block; 4]; 16] = {
    let mut masks = [[0; 4]; 16];
    let mut place = 0;
    while place < 64 {
        masks[place / 4][place % 4] = ((place / 4) >> (place % 4) & 1).wrapping_neg();
        place += 1;
    }
    masks
};

/// The least code and the greatest.
type Extent = (u16, u16);
/// That of no code, which overlaps no other.
const NONE: Extent = (u16::MAX, 0);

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

/// What a column's extents say of one condition.
pub(crate) struct Grouped<'a> {
    extents: &'a Extents,
    codes: Sought,
    /// A bit for each group of which some rows may meet the condition, and for each of which all do.
    pub some: FixedBitSet,
    pub all: FixedBitSet,
}

enum Sought {
    Few(Vec<Range<usize>>),
    /// For each code, and then for all that are greater: the first range that does not end before it.
    Many(Vec<Extent>),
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

    /// For a condition with these ranges of codes, which ascend and are not empty.
    pub fn grouped(&self, ranges: &[Range<usize>]) -> Grouped<'_> {
        let codes = Sought::new(ranges);
        let mut some = FixedBitSet::with_capacity(self.count);
        let mut all = some.clone();
        let blocks = some.as_mut_slice().iter_mut().zip(all.as_mut_slice());
        for ((some, all), lines) in blocks.zip(self.of_groups.chunks(64 / LANES)) {
            for (first, line) in (0..).step_by(LANES).zip(lines) {
                prefetch(std::ptr::from_ref(line).wrapping_add(16));
                let [overlapping, covered] = codes.compare(line);
                *some |= Block::from(overlapping) << first;
                *all |= Block::from(overlapping & covered) << first;
            }
        }
        Grouped { extents: self, codes, some, all }
    }
}

impl Grouped<'_> {
    pub fn has_blocks(&self) -> bool {
        !self.extents.of_blocks.is_empty()
    }

    pub fn prefetch_blocks(&self, group: usize) {
        prefetch(self.extents.of_blocks.as_ptr().wrapping_add(group));
    }

    /// Clears the blocks in which no row meets the condition. They begin with the segment's block `first`.
    pub fn sift_blocks(&self, mut first: usize, mut blocks: &mut [Block]) {
        while !blocks.is_empty() {
            let [overlapping, _] = self.codes.compare(&self.extents.of_blocks[first / GROUP_BLOCKS]);
            let kept = overlapping >> (first % GROUP_BLOCKS);
            let count = blocks.len().min(GROUP_BLOCKS - first % GROUP_BLOCKS);
            let own = blocks.split_off_mut(..count).expect("it has that many");
            for (four, kept) in own.chunks_mut(4).zip((0..).step_by(4).map(|first| kept >> first)) {
                four.iter_mut().zip(MASKS[usize::from(kept % 16)]).for_each(|(block, mask)| *block &= mask);
            }
            first += count;
        }
    }
}

fn join(extents: impl Iterator<Item = Extent>) -> Extent {
    extents.fold(NONE, |all, own| (all.0.min(own.0), all.1.max(own.1)))
}

impl Line {
    fn new(extents: &[Extent]) -> Self {
        let own = |lane: usize| join(extents.get(lane).into_iter().copied());
        Self {
            least: std::array::from_fn(|lane| own(lane).0),
            greatest: std::array::from_fn(|lane| own(lane).1),
        }
    }
}

impl Sought {
    fn new(ranges: &[Range<usize>]) -> Self {
        if ranges.len() <= FEW_RANGES {
            return Self::Few(ranges.to_vec());
        }
        let mut next = Vec::with_capacity(ranges.last().map_or(0, |last| last.end) + 1);
        for codes in ranges {
            next.resize(codes.end, (codes.start as u16, (codes.end - 1) as u16));
        }
        next.push(NONE);
        Self::Many(next)
    }

    /// A bit for each extent that may overlap a range, and one for each that lies within a range.
    #[inline(always)]
    fn compare(&self, line: &Line) -> [u16; 2] {
        let bits: [u16; LANES] = std::array::from_fn(|lane| 1 << lane);
        let mut overlapping = [0; LANES];
        let mut covered = [0; LANES];
        let mut note = |firsts: [u16; LANES], lasts: [u16; LANES]| {
            for lane in 0..LANES {
                let bit_if = |condition: bool| u16::from(condition).wrapping_neg() & bits[lane];
                overlapping[lane] |=
                    bit_if((firsts[lane] <= line.greatest[lane]) & (line.least[lane] <= lasts[lane]));
                covered[lane] |=
                    bit_if((firsts[lane] <= line.least[lane]) & (line.greatest[lane] <= lasts[lane]));
            }
        };
        match self {
            Self::Few(ranges) => ranges
                .iter()
                .for_each(|codes| note([codes.start as u16; LANES], [(codes.end - 1) as u16; LANES])),
            Self::Many(next) => {
                let mut firsts = [0; LANES];
                let mut lasts = [0; LANES];
                for lane in 0..LANES {
                    (firsts[lane], lasts[lane]) = next[usize::from(line.least[lane]).min(next.len() - 1)];
                }
                note(firsts, lasts);
            }
        }
        [overlapping, covered].map(|lanes| lanes.into_iter().fold(0, |all, own| all | own))
    }
}
