//! From some cells, and the rows of each segment that may pass a filter, to blocks of rows.
//!
//! Each step misses the cache, so it is taken for all segments before the next is taken for any.

use std::ops::Range;

use fixedbitset::Block as Bits;
use tidemark_fields::Matcher;
use tidemark_segment::{RowFilter, prefetch_far};

use super::{
    DenseSegment, Matching, Place,
    directory::{CellSet, Directory},
};
use crate::{
    Generation,
    kernel::{Blocks, Kernel},
};

/// Blocks are passed on once they have about this many rows.
const BATCH_ROWS: usize = 16_384;
/// A long run is taken this many rows at a time.
const PIECE_ROWS: usize = 4096;
/// Blocks are also passed on after this many rows have been looked at, which keeps the checks for a stop coming.
const MOST_LOOKED_AT: usize = 32 * PIECE_ROWS;

/// Which entries to list.
#[derive(Clone, Copy)]
pub(super) enum Cells<'a> {
    /// Groups of cells, each with the bar for its entries.
    These(Generation, &'a [(&'a CellSet, f32)]),
    All,
    /// Each row once.
    Firsts,
}

/// Some rows of one segment, with their directory of cells.
#[derive(Clone, Copy)]
struct Source<'m> {
    segment: u32,
    directory: &'m Directory,
    /// If the directory gives places in a list, and not rows.
    list: Option<&'m [u32]>,
    passing: Option<&'m Matcher<'m>>,
}

impl<'m> Source<'m> {
    fn all_of(
        segment: usize,
        own: &'m DenseSegment,
        matching: &'m Matching<'m>,
    ) -> impl Iterator<Item = Self> {
        let (segment, passing) = (segment as u32, matching.passing.as_ref());
        let whole = matching.among.is_none().then_some(Self {
            segment,
            directory: &own.directory,
            list: None,
            passing,
        });
        let among = matching.among.iter().flatten().map(move |subset| (subset, passing));
        let subsets = among.chain(matching.besides.iter().map(|subset| (subset, None)));
        whole.into_iter().chain(subsets.map(move |(subset, passing)| Self {
            segment,
            directory: &subset.directory,
            list: Some(subset.entries()),
            passing,
        }))
    }

    /// How many ranges early [`Self::prefetch`] is called.
    #[inline(always)]
    fn ranges_ahead(&self) -> usize {
        if self.list.is_some() { 48 } else { 10 }
    }

    #[inline(always)]
    fn prefetch(&self, range: &Range<u32>) {
        match (self.list, self.passing) {
            (Some(list), _) => {
                let start = list.as_ptr().wrapping_add(range.start as usize);
                let last = start.wrapping_add(range.len() - 1);
                prefetch_far(start);
                prefetch_far(start.wrapping_add(16).min(last));
                prefetch_far(last);
            }
            (None, Some(matcher)) => matcher.prefetch(range.clone()),
            (None, None) => {}
        }
    }
}

/// Its buffers last for a search.
pub(super) struct Lister {
    ranges: Vec<Range<u32>>,
    blocks: Blocks,
    looked_at: usize,
    marks: Marks,
    passed: Vec<bool>,
}

impl Default for Lister {
    fn default() -> Self {
        let (ranges, blocks) =
            (Vec::with_capacity(PIECE_ROWS), Blocks::with_room_for(BATCH_ROWS + 2 * PIECE_ROWS));
        Self { ranges, blocks, looked_at: 0, marks: Marks::default(), passed: Vec::new() }
    }
}

impl Lister {
    /// Passes on the matching entries in these cells. Each segment comes with its place.
    pub fn list<'m, E>(
        &mut self,
        segments: impl Iterator<Item = (usize, &'m DenseSegment, &'m Matching<'m>)>,
        cells: Cells<'_>,
        mut take: impl FnMut(&Blocks) -> Result<(), E>,
    ) -> Result<(), E> {
        self.ranges.clear();
        let mut found = Vec::with_capacity(128);
        for source in segments.flat_map(|(place, segment, matching)| Source::all_of(place, segment, matching))
        {
            let mut note = |bar: f32, find: &dyn Fn(&mut Vec<Range<u32>>)| {
                let first = self.ranges.len();
                find(&mut self.ranges);
                found.extend((first < self.ranges.len()).then_some((source, bar, first..self.ranges.len())));
            };
            let end = match cells {
                Cells::These(generation, groups) => {
                    for &(cells, bar) in groups {
                        note(bar, &|ranges| source.directory.find_runs(generation, cells, ranges));
                    }
                    continue;
                }
                Cells::All => source.directory.rows(),
                Cells::Firsts => source.directory.entries_before(Place::second(Generation(0), 0)),
            };
            note(f32::NEG_INFINITY, &|ranges| ranges.extend((end > 0).then_some(0..end)));
        }
        for (source, _, own) in &found {
            let ranges = &mut self.ranges[own.clone()];
            if let Cells::These(..) = cells {
                source.directory.runs_to_rows(ranges);
            }
            if source.list.is_some() || source.passing.is_some() {
                for range in ranges.iter().take(source.ranges_ahead()) {
                    source.prefetch(range);
                }
            }
        }
        for (source, bar, mut own) in found {
            self.blocks.bar = bar;
            while !own.is_empty() {
                let first_listed = self.blocks.rows.len();
                Kernel::best().run(
                    #[inline(always)]
                    || self.expand(source, &mut own),
                );
                self.marks.move_to(&mut self.blocks.rows);
                if let (Some(_), Some(matcher)) = (source.list, source.passing) {
                    self.keep_passing(matcher, first_listed);
                }
                self.blocks.end_list(source.segment, first_listed);
                if !own.is_empty() {
                    self.flush(&mut take)?;
                }
            }
        }
        self.flush(&mut take)
    }

    /// Passes on these rows, each list with its segment and bar.
    pub fn list_loose<'r, E>(
        &mut self,
        lists: impl Iterator<Item = (usize, f32, &'r [u32])>,
        mut take: impl FnMut(&Blocks) -> Result<(), E>,
    ) -> Result<(), E> {
        for (segment, bar, rows) in lists {
            self.blocks.bar = bar;
            for piece in rows.chunks(PIECE_ROWS) {
                self.blocks.add_list(segment as u32, piece);
                if self.blocks.size() >= BATCH_ROWS {
                    self.flush(&mut take)?;
                }
            }
        }
        self.flush(&mut take)
    }

    /// Takes ranges off the front of `own`, until the batch is full.
    #[inline(always)]
    fn expand(&mut self, source: Source<'_>, own: &mut Range<usize>) {
        let ranges = &mut self.ranges[..own.end];
        while own.start < own.end && self.blocks.size() < BATCH_ROWS && self.looked_at < MOST_LOOKED_AT {
            if let Some(ahead) = ranges.get(own.start + source.ranges_ahead()) {
                source.prefetch(ahead);
            }
            let range = &mut ranges[own.start];
            let end = range.end.min(range.start.saturating_add(PIECE_ROWS as u32));
            let piece = std::mem::replace(&mut range.start, end)..end;
            own.start += usize::from(end == range.end);
            self.looked_at += piece.len();
            match (source.list, source.passing) {
                (None, None) => self.blocks.add_run(source.segment, piece),
                (None, Some(matcher)) => self.marks.add(matcher, piece),
                (Some(list), _) => copy(&list[piece.start as usize..], piece.len(), &mut self.blocks.rows),
            }
        }
    }

    /// Drops the listed rows from `first` on that fail a filter.
    fn keep_passing(&mut self, matcher: &Matcher<'_>, first: usize) {
        let rows = &mut self.blocks.rows[first..];
        self.passed.clear();
        self.passed.resize(rows.len(), true);
        matcher.test(rows, &mut self.passed);
        let mut kept = 0;
        for (place, &passed) in self.passed.iter().enumerate() {
            rows[kept] = rows[place];
            kept += usize::from(passed);
        }
        self.blocks.rows.truncate(first + kept);
    }

    fn flush<E>(&mut self, take: &mut impl FnMut(&Blocks) -> Result<(), E>) -> Result<(), E> {
        let result = if self.blocks.size() > 0 { take(&self.blocks) } else { Ok(()) };
        self.blocks.clear();
        self.looked_at = 0;
        result
    }
}

/// Adds the first `count` of these rows.
#[inline(always)]
fn copy(rows: &[u32], count: usize, list: &mut Vec<u32>) {
    const STEP: usize = 32;
    match rows.first_chunk::<STEP>() {
        // Most runs are short, and one copy of fixed length takes no wrong branch.
        Some(first) if count <= 8 => {
            list.extend_from_slice(&first[..8]);
            list.truncate(list.len() - 8 + count);
        }
        Some(first) if count <= STEP => {
            list.extend_from_slice(first);
            list.truncate(list.len() - STEP + count);
        }
        _ => list.extend_from_slice(&rows[..count]),
    }
}

/// The rows of some ranges that pass a filter, as words of bits, each with its first row.
#[derive(Default)]
struct Marks {
    firsts: Vec<u32>,
    words: Vec<Bits>,
    count: usize,
}

impl Marks {
    /// Takes a range of at most [`PIECE_ROWS`].
    #[inline(always)]
    fn add(&mut self, matcher: &Matcher<'_>, range: Range<u32>) {
        const WORD: usize = Bits::BITS as usize;
        const PIECE_WORDS: usize = PIECE_ROWS / WORD;
        if self.words.len() < self.count + PIECE_WORDS {
            self.words.resize(2 * self.count + PIECE_WORDS, 0);
            self.firsts.resize(self.words.len(), 0);
        }
        let words = &mut self.words[self.count..][..range.len().div_ceil(WORD)];
        matcher.mark(range.start, words);
        words[words.len() - 1] &= Bits::MAX >> (words.len() * WORD - range.len());
        // Steps of a fixed length, whose excess is overwritten, spare most wrong branches.
        let steps = self.firsts[self.count..].as_chunks_mut::<8>().0.iter_mut().take(words.len().div_ceil(8));
        for (step, firsts) in (0..).zip(steps) {
            *firsts =
                std::array::from_fn(|word| range.start.wrapping_add((8 * step + word as u32) * Bits::BITS));
        }
        self.count += words.len();
    }

    fn move_to(&mut self, rows: &mut Vec<u32>) {
        let count = std::mem::take(&mut self.count);
        if count > 0 {
            Kernel::best().list_bits(&self.firsts[..count], &self.words[..count], rows);
        }
    }
}
