//! From some cells, and the rows of each segment that may pass a filter, to blocks of rows.
//!
//! Each step misses the cache, so it is taken for all segments before the next is taken for any. Short runs, and those of
//! a list or of entries that must be tested, are cut into **pieces** of one size. No later step then branches on a run's length.

use std::ops::Range;

use tidemark_fields::{Marker, PIECE_ROWS};
use tidemark_segment::prefetch;

use super::{
    DenseSegment, Matching,
    directory::{CellSet, Directory},
};
use crate::{
    Generation,
    kernel::{BLOCK_ROWS, Blocks, Kernel},
};

/// Blocks are passed on once they have about this many rows.
const BATCH_ROWS: usize = 16_384;
/// A long run is taken this many rows at a time.
const STRETCH_ROWS: u32 = 4096;
/// The lines of this many pieces are asked for before the first is read. They take a fifth of a second-level cache.
const MOST_PIECES: usize = 1024;
const PIECE: u32 = PIECE_ROWS as u32;

/// Which entries to list.
#[derive(Clone, Copy)]
pub(super) enum Cells<'a> {
    /// Groups of cells, each with the bar for its entries.
    These(Generation, &'a [(&'a CellSet, f32)]),
    /// Each row once.
    Firsts,
}

/// Some entries of one segment, with their directory of cells.
#[derive(Clone, Copy)]
struct Source<'m> {
    segment: u32,
    directory: &'m Directory,
    /// If the directory gives places in a list, and not entries.
    list: Option<&'m [u32]>,
    markers: &'m [Marker<'m>],
    /// If the list's entries from here on are unwanted.
    end: Option<u32>,
}

/// Some consecutive ranges or pieces, which are of one source and have one bar.
type Group<'m> = (Source<'m>, f32, Range<usize>);

/// Its buffers last for a search.
pub(super) struct Lister {
    ranges: Vec<Range<u32>>,
    /// Each piece's first place, and a bit for each of its places that is wanted.
    firsts: Vec<u32>,
    masks: Vec<u32>,
    blocks: Blocks,
}

impl Default for Lister {
    fn default() -> Self {
        let pieces = || Vec::with_capacity(2 * MOST_PIECES);
        let blocks = Blocks::with_room_for(BATCH_ROWS);
        Self { ranges: Vec::with_capacity(2 * MOST_PIECES), firsts: pieces(), masks: pieces(), blocks }
    }
}

impl Lister {
    /// Lists the matching entries in these cells, and passes on whole batches. Each segment comes with its place.
    pub fn list<'m, E>(
        &mut self,
        segments: impl Iterator<Item = (usize, &'m DenseSegment, &'m Matching<'m>)>,
        cells: Cells<'_>,
        take: &mut impl FnMut(&Blocks) -> Result<(), E>,
    ) -> Result<(), E> {
        Kernel::best().run(
            #[inline(always)]
            || {
                let (groups, mut waiting) = (self.find_ranges(segments, cells), Vec::with_capacity(32));
                for (source, bar, mut own) in groups {
                    while !own.is_empty() {
                        let pieces = self.cut(source, bar, &mut own);
                        waiting.extend((!pieces.is_empty()).then_some((source, bar, pieces)));
                        if self.firsts.len() >= MOST_PIECES || self.blocks.size() >= BATCH_ROWS {
                            self.read_pieces(&mut waiting);
                            // However few passed, this keeps the checks for a stop coming.
                            self.flush(take)?;
                        }
                    }
                }
                self.read_pieces(&mut waiting);
                Ok(())
            },
        )
    }

    /// Lists these entries of a segment, each with its bar.
    pub fn list_loose<E>(
        &mut self,
        segment: usize,
        entries: impl Iterator<Item = (u32, f32)>,
        take: &mut impl FnMut(&Blocks) -> Result<(), E>,
    ) -> Result<(), E> {
        for (entry, bar) in entries {
            self.blocks.rows.push(entry);
            self.blocks.bars.push(bar);
            if self.blocks.rows.len() >= BATCH_ROWS {
                self.blocks.end_list(segment as u32);
                self.flush(take)?;
            }
        }
        self.blocks.end_list(segment as u32);
        Ok(())
    }

    /// Passes on the rest.
    pub fn flush<E>(&mut self, take: &mut impl FnMut(&Blocks) -> Result<(), E>) -> Result<(), E> {
        let result = take(&self.blocks);
        self.blocks.clear();
        result
    }

    #[inline(always)]
    fn find_ranges<'m>(
        &mut self,
        segments: impl Iterator<Item = (usize, &'m DenseSegment, &'m Matching<'m>)>,
        cells: Cells<'_>,
    ) -> Vec<Group<'m>> {
        let ranges = &mut self.ranges;
        ranges.clear();
        let mut sources = Vec::with_capacity(64);
        for (place, segment, matching) in segments {
            let whole = Source {
                segment: place as u32,
                directory: &segment.directory,
                list: None,
                markers: &[],
                end: None,
            };
            let parts = matching.parts.iter().flatten().map(|part| Source {
                directory: part.among.as_ref().map_or(whole.directory, |subset| &subset.directory),
                list: part.among.as_ref().map(|subset| subset.entries()),
                markers: &part.markers,
                ..whole
            });
            sources.extend(
                parts.chain(matching.is_every_row().then_some(whole)).map(|source| (source, segment.rows())),
            );
        }
        let Cells::These(generation, tiers) = cells else {
            ranges.extend(
                sources.iter().map(|&(source, rows)| 0..source.list.map_or(rows, |list| list.len() as u32)),
            );
            let each = sources.into_iter().enumerate().map(|(place, (source, rows))| {
                (Source { end: source.list.map(|_| rows), ..source }, f32::NEG_INFINITY, place..place + 1)
            });
            return each.collect();
        };
        for (source, _) in &sources {
            source.directory.touch(generation, tiers.iter().map(|&(cells, _)| cells));
        }
        let mut groups = Vec::with_capacity(sources.len() * tiers.len());
        for (source, _) in sources {
            for &(cells, bar) in tiers {
                let first = ranges.len();
                source.directory.find_runs(generation, cells, ranges);
                groups.extend((first < ranges.len()).then_some((source, bar, first..ranges.len())));
            }
        }
        groups.iter().for_each(|(source, _, own)| source.directory.runs_to_rows(&mut ranges[own.clone()]));
        groups
    }

    /// Takes a range, or the start of a long one, off the front of `own`.
    #[inline(always)]
    fn next_stretch(&mut self, own: &mut Range<usize>) -> Option<Range<u32>> {
        let range = self.ranges[..own.end].get_mut(own.start)?;
        let end = range.end.min(range.start.saturating_add(STRETCH_ROWS));
        own.start += usize::from(end == range.end);
        Some(std::mem::replace(&mut range.start, end)..end)
    }

    /// Cuts ranges off the front of `own` into blocks or pieces until there are enough, and asks for the pieces' lines.
    #[inline(always)]
    fn cut(&mut self, source: Source<'_>, bar: f32, own: &mut Range<usize>) -> Range<usize> {
        /// Writing this many whatever the length, and then over the excess, spares most wrong branches.
        const AT_ONCE: usize = 4;
        let (start, mut count) = (self.firsts.len(), self.firsts.len());
        let is_plain = source.list.is_none() && source.markers.is_empty();
        while count < MOST_PIECES
            && self.blocks.size() < BATCH_ROWS
            && let Some(stretch) = self.next_stretch(own)
        {
            if is_plain && stretch.len() >= BLOCK_ROWS {
                self.blocks.add_run(source.segment, bar, stretch);
                continue;
            }
            self.firsts.truncate(count);
            self.masks.truncate(count);
            for first in stretch.clone().step_by(AT_ONCE * PIECE_ROWS) {
                let firsts: [u32; AT_ONCE] =
                    std::array::from_fn(|piece| first.wrapping_add(piece as u32 * PIECE));
                self.firsts.extend_from_slice(&firsts);
                self.masks.extend_from_slice(
                    &firsts.map(|first| ((1_u64 << stretch.end.wrapping_sub(first).min(PIECE)) - 1) as u32),
                );
            }
            count += stretch.len().div_ceil(PIECE_ROWS);
        }
        self.firsts.truncate(count);
        self.masks.truncate(count);
        self.prefetch(source, start..count);
        start..count
    }

    #[inline(always)]
    fn prefetch(&self, source: Source<'_>, pieces: Range<usize>) {
        let (firsts, masks) = (&self.firsts[pieces.clone()], &self.masks[pieces]);
        source.markers.iter().for_each(|marker| marker.prefetch_pieces(firsts));
        if let Some(list) = source.list {
            for (&first, mask) in firsts.iter().zip(masks) {
                // Half a piece is loaded at a time, and its lines are waited for even where it has no rows.
                for offset in [0, PIECE / 2 - 1, mask.ilog2() | (PIECE / 2 - 1)] {
                    prefetch(list.as_ptr().wrapping_add((first + offset) as usize));
                }
            }
        }
    }

    /// Adds the entries of the pieces that wait to the blocks.
    fn read_pieces(&mut self, waiting: &mut Vec<Group<'_>>) {
        // The first time that they were asked for, those in pages that had to be looked up were mostly dropped.
        waiting.iter().for_each(|(source, _, own)| self.prefetch(*source, own.clone()));
        let kernel = Kernel::best();
        for groups in waiting.chunk_by(|(a, ..), (b, ..)| a.segment == b.segment) {
            for (source, bar, own) in groups {
                let (firsts, masks) = (&self.firsts[own.clone()], &mut self.masks[own.clone()]);
                source.markers.iter().for_each(|marker| marker.sift(firsts, masks));
                let (start, rows) = (self.blocks.rows.len(), &mut self.blocks.rows);
                kernel.list_bits((firsts, masks), source.list, rows);
                source.end.inspect(|&end| rows.extract_if(start.., |entry| *entry >= end).for_each(drop));
                self.blocks.set_bar(*bar);
            }
            self.blocks.end_list(groups[0].0.segment);
        }
        waiting.clear();
        self.firsts.clear();
        self.masks.clear();
    }
}
