//! Where each cell's entries lie in a segment. Only cells that have any take any room.

use std::ops::Range;

use tidemark_segment::prefetch;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U32};

use super::Place;
use crate::Generation;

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

/// Some cells of one codebook.
pub(super) type CellSet = [u16];

/// [`Place::STRAY`], in its generation.
pub(super) const STRAYS: &CellSet = &[1];

/// The first or the second entries of one generation, or both in a directory of some entries.
struct Shelf {
    /// The place of its cell 0.
    place: Place,
    runs: Range<usize>,
    cells: RankedSet,
}

impl Shelf {
    fn new(place: Place, cells: &[u16], runs: Range<usize>) -> Self {
        let end = u32::from(cells[runs.end - 1]) + 1;
        let cells = RankedSet::new(cells[runs.clone()].iter().map(|&cell| cell.into()), end);
        Self { place, runs, cells }
    }
}

pub(super) struct Directory {
    /// Where each run starts, and then where the last ends.
    bounds: Vec<u32>,
    cells: Vec<u16>,
    /// The first row of each run.
    first_rows: RankedSet,
    shelves: Vec<Shelf>,
}

impl Directory {
    /// Refuses runs that are empty, out of order or not `rows` in all.
    pub fn new(runs: &[Run], rows: usize) -> Option<Self> {
        let directory = Self::of_runs(Some(runs).filter(|_| runs.is_sorted_by(|a, b| a.place < b.place))?);
        if !directory.bounds.is_sorted_by(|a, b| a < b) || directory.rows() as usize != rows {
            return None;
        }
        let first_rows = RankedSet::new(directory.bounds[..runs.len()].iter().copied(), rows as u32);
        Some(Self { first_rows, ..directory })
    }

    fn of_runs(runs: &[Run]) -> Self {
        let bounds = [0].into_iter().chain(runs.iter().map(|run| run.end.get())).collect();
        let cells: Vec<u16> = runs.iter().map(|run| run.place.cell()).collect();
        let mut shelves = Vec::<Shelf>::new();
        for own in runs.chunk_by(|a, b| a.place.in_cell(0) == b.place.in_cell(0)) {
            let first = shelves.last().map_or(0, |shelf| shelf.runs.end);
            shelves.push(Shelf::new(own[0].place.in_cell(0), &cells, first..first + own.len()));
        }
        Self { bounds, cells, first_rows: RankedSet::default(), shelves }
    }

    /// Sorts some ascending entries by generation and cell alone, so that each cell has one run. Their directory gives
    /// places among them, and only finds cells' rows.
    pub fn narrowed_to(&self, entries: &[u32]) -> (Box<[u32]>, Self) {
        let (mut runs, mut rest) = (Vec::new(), entries);
        for shelf in &self.shelves {
            let mut own =
                rest.split_off(..rest.partition_point(|&entry| entry < self.bounds[shelf.runs.end]));
            while let Some(some @ &[first, ..]) = own {
                let run = self.first_rows.count_through(first) - 1;
                let length = some.iter().take_while(|&&entry| entry < self.bounds[run + 1]).count();
                runs.push((Place::new(shelf.place.generation(), self.cells[run]), &some[..length]));
                own = Some(&some[length..]);
            }
        }
        runs.sort_by_key(|&(place, _)| place);
        let (mut sorted, mut joined) = (Vec::with_capacity(entries.len()), Vec::new());
        for cell in runs.chunk_by(|a, b| a.0 == b.0) {
            cell.iter().for_each(|(_, entries)| sorted.extend_from_slice(entries));
            joined.push(Run { place: cell[0].0, end: (sorted.len() as u32).into() });
        }
        (sorted.into(), Self { cells: Vec::new(), ..Self::of_runs(&joined) })
    }

    /// Asks for what [`Self::cell_of`] reads first.
    #[inline(always)]
    pub fn prefetch_cell_of(&self, row: u32) {
        prefetch(self.first_rows.words.as_ptr().wrapping_add(row as usize / 64));
    }

    #[inline(always)]
    pub fn cell_of(&self, row: u32) -> u16 {
        self.cells[self.first_rows.count_through(row) - 1]
    }

    pub fn place_of(&self, row: u32) -> Place {
        let shelf =
            self.shelves.iter().find(|shelf| row < self.bounds[shelf.runs.end]).expect("the row exists");
        shelf.place.in_cell(self.cell_of(row))
    }

    /// Each run's place and entries, in order.
    pub fn places(&self) -> impl Iterator<Item = (Place, Range<u32>)> {
        self.shelves.iter().flat_map(move |shelf| {
            shelf.runs.clone().map(move |run| {
                (shelf.place.in_cell(self.cells[run]), self.bounds[run]..self.bounds[run + 1])
            })
        })
    }

    pub fn rows_of(&self, generation: Generation) -> Range<u32> {
        let shelf = self.shelves.iter().find(|shelf| shelf.place == Place::new(generation, 0));
        shelf.map_or(0..0, |shelf| self.bounds[shelf.runs.start]..self.bounds[shelf.runs.end])
    }

    /// How many entries are in places that sort before this one, which is a cell 0.
    pub fn entries_before(&self, place: Place) -> u32 {
        let shelf = self.shelves.iter().find(|shelf| shelf.place >= place);
        shelf.map_or(self.rows(), |shelf| self.bounds[shelf.runs.start])
    }

    pub fn rows(&self) -> u32 {
        self.bounds[self.bounds.len() - 1]
    }

    pub fn runs(&self) -> usize {
        self.bounds.len() - 1
    }

    pub fn rows_in(&self, generation: Generation, cells: &CellSet) -> usize {
        self.find(generation, cells).iter().map(ExactSizeIterator::len).sum()
    }

    /// The rows of each of these cells that has any, in order.
    pub fn find(&self, generation: Generation, cells: &CellSet) -> Vec<Range<u32>> {
        let mut found = Vec::new();
        self.find_runs(generation, cells, &mut found);
        self.runs_to_rows(&mut found);
        found
    }

    /// Reads what [`Self::find_runs`] will, with no step that waits for it. A burst of prefetches into one page would
    /// mostly be dropped while the processor looks the page up.
    #[inline(always)]
    pub fn touch<'c>(&self, generation: Generation, cells: impl Iterator<Item = &'c CellSet> + Clone) {
        /// The words of a cache line.
        const LINE: usize = 4;
        for shelf in self.shelves.iter().filter(|shelf| shelf.place.generation() == generation) {
            let words = &shelf.cells.words[..];
            let touched = if cells.clone().map(<[_]>::len).sum::<usize>() * LINE > words.len() {
                words.iter().step_by(LINE).fold(0, |all, word| all ^ word.1)
            } else {
                let word = |&cell: &u16| words.get(usize::from(cell / 64));
                cells.clone().flatten().filter_map(word).fold(0, |all, word| all ^ word.1)
            };
            std::hint::black_box(touched);
        }
    }

    /// The first half of [`Self::find`]: adds the number of each run, as the start of a range, and asks for its bounds.
    #[inline(always)]
    pub fn find_runs(&self, generation: Generation, cells: &CellSet, found: &mut Vec<Range<u32>>) {
        for shelf in self.shelves.iter().filter(|shelf| shelf.place.generation() == generation) {
            let (first, mut count) = (found.len(), 0);
            found.resize(first + cells.len(), 0..0);
            let (words, own) = (&shelf.cells.words[..], &mut found[first..]);
            for &cell in cells {
                let (bits, before) = words.get(usize::from(cell / 64)).copied().unwrap_or_default();
                let through = bits << (63 - cell % 64);
                own[count].start = (shelf.runs.start as u32 + before + through.count_ones()).wrapping_sub(1);
                // Whether a small segment has a cell is a toss-up, so this takes no branch.
                count += (through >> 63) as usize;
            }
            own[..count]
                .iter()
                .for_each(|run| prefetch(self.bounds.as_ptr().wrapping_add(run.start as usize)));
            found.truncate(first + count);
        }
    }

    /// The second half.
    pub fn runs_to_rows(&self, found: &mut [Range<u32>]) {
        for range in found {
            *range = self.bounds[range.start as usize]..self.bounds[range.start as usize + 1];
        }
    }
}
