//! Where each cell's rows lie in a segment. Only cells that have rows take any room.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U32};

use super::Place;
use crate::{Generation, kernel::Kernel};

/// The rows of one cell, which start where the previous run's end.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct Run {
    pub place: Place,
    pub end: U32,
}

/// A set of numbers that also says, in one step, how many of them lie below any number.
#[derive(Default)]
struct RankedSet {
    /// Each word of bits, with the number of bits set in the words before it.
    words: Vec<(u64, u32)>,
}

impl RankedSet {
    /// Takes ascending members, and has room for all numbers below `end`.
    fn new(members: impl Iterator<Item = u32>, end: u32) -> Self {
        let mut words = vec![(0_u64, 0); end.div_ceil(64) as usize];
        members.for_each(|member| words[member as usize / 64].0 |= 1 << (member % 64));
        let mut before = 0;
        for (bits, rank) in &mut words {
            *rank = before;
            before += bits.count_ones();
        }
        Self { words }
    }

    #[inline(always)]
    fn count_through(&self, number: u32) -> usize {
        let (bits, before) = self.words[number as usize / 64];
        (before + (bits << (63 - number % 64)).count_ones()) as usize
    }
}

/// Some cells of one codebook: the words of their bitmap that are not zero, each with its place.
pub(super) type CellSet = [(usize, u64)];

struct Shelf {
    generation: Generation,
    runs: Range<usize>,
    cells: RankedSet,
}

pub(super) struct Directory {
    /// Where each run starts, and then where the last ends.
    bounds: Vec<u32>,
    cells: Vec<u16>,
    /// The first row of each run.
    first_rows: RankedSet,
    /// The runs of each generation.
    shelves: Vec<Shelf>,
}

impl Directory {
    /// Refuses runs that are empty, out of order or not `rows` in all.
    pub fn new(runs: &[Run], rows: usize) -> Option<Self> {
        let bounds: Vec<u32> = [0].into_iter().chain(runs.iter().map(|run| run.end.get())).collect();
        let ordered = bounds.is_sorted_by(|a, b| a < b) && runs.is_sorted_by(|a, b| a.place < b.place);
        if !ordered || bounds[runs.len()] as usize != rows {
            return None;
        }
        let cells: Vec<u16> = runs.iter().map(|run| run.place.cell()).collect();
        let mut shelves = Vec::<Shelf>::new();
        for own in runs.chunk_by(|a, b| a.place.generation() == b.place.generation()) {
            let first = shelves.last().map_or(0, |shelf| shelf.runs.end);
            let runs = first..first + own.len();
            let end = u32::from(cells[runs.end - 1]) + 1;
            let cells = RankedSet::new(cells[runs.clone()].iter().map(|&cell| cell.into()), end);
            shelves.push(Shelf { generation: own[0].place.generation(), runs, cells });
        }
        let first_rows = RankedSet::new(bounds[..runs.len()].iter().copied(), rows as u32);
        Some(Self { bounds, cells, first_rows, shelves })
    }

    #[inline(always)]
    pub fn cell_of(&self, row: u32) -> u16 {
        self.cells[self.first_rows.count_through(row) - 1]
    }

    pub fn place_of(&self, row: u32) -> Place {
        let shelf =
            self.shelves.iter().find(|shelf| row < self.bounds[shelf.runs.end]).expect("the row exists");
        Place::new(shelf.generation, self.cell_of(row))
    }

    /// How many cells have rows, in all generations.
    pub fn runs(&self) -> usize {
        self.cells.len()
    }

    pub fn rows_of(&self, generation: Generation) -> Range<u32> {
        self.shelf(generation)
            .map_or(0..0, |shelf| self.bounds[shelf.runs.start]..self.bounds[shelf.runs.end])
    }

    /// The rows of each of these cells, in order.
    pub fn find(&self, generation: Generation, cells: &CellSet) -> Vec<Range<u32>> {
        let Some(shelf) = self.shelf(generation) else { return Vec::new() };
        Kernel::best().run(
            #[inline(always)]
            || {
                let mut found =
                    Vec::with_capacity(cells.iter().map(|(_, bits)| bits.count_ones() as usize).sum());
                for &(word, wanted) in cells {
                    let mut present = shelf.cells.words.get(word).map_or(0, |(bits, _)| bits & wanted);
                    while present != 0 {
                        let run = shelf.runs.start
                            + shelf.cells.count_through(word as u32 * 64 + present.trailing_zeros());
                        found.push(self.bounds[run - 1]..self.bounds[run]);
                        present &= present - 1;
                    }
                }
                found
            },
        )
    }

    fn shelf(&self, generation: Generation) -> Option<&Shelf> {
        self.shelves.iter().find(|shelf| shelf.generation == generation)
    }
}
