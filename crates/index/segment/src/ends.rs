//! Where each row's string lies, in little more than the bytes that a length takes.
//!
//! Rows are taken 16 at a time. A block has where its first string starts, in five bytes, and then where each of its
//! strings ends, counted from there. All those ends have the width that the section's greatest needs. So a row is found
//! with no search, and usually in one cache line.

use std::{io, ops::Range};

use crate::{Damaged, Paged, SectionWriter, Sections, prefetch};

const BLOCK_ROWS: usize = 16;
/// Caps a section at a terabyte.
const START_BYTES: usize = 5;
/// The number of rows in four bytes, and then the width. It also lets any number be read as eight bytes.
const TRAILER_BYTES: usize = 8;

/// The section in which releases up to 0.5.0 listed whole offsets.
#[derive(Clone, Copy)]
pub struct EarlierEnds {
    pub name: &'static str,
    pub width: usize,
    /// The first string's start comes before the ends.
    pub has_start: bool,
}

pub(crate) struct Ends {
    section: Paged,
    rows: u32,
    width: usize,
    earlier: Option<EarlierEnds>,
}

impl Ends {
    pub fn write(name: &'static str, lengths: &[u32], out: &mut SectionWriter<'_>) -> io::Result<()> {
        let total = |block: &[u32]| block.iter().copied().map(u64::from).sum::<u64>();
        let greatest = lengths.chunks(BLOCK_ROWS).map(total).max().unwrap_or(0);
        let width = greatest.max(1).ilog2() as usize / 8 + 1;
        let mut bytes = vec![0; section_bytes(lengths.len(), width)];
        let (mut at, mut start) = (0, 0_u64);
        // Each number's high zeros are overwritten by the next.
        let mut put = |at: usize, number: u64| bytes[at..at + 8].copy_from_slice(&number.to_le_bytes());
        for block in lengths.chunks(BLOCK_ROWS) {
            put(at, start);
            let mut end = 0;
            for (place, &length) in block.iter().enumerate() {
                end += u64::from(length);
                put(at + START_BYTES + place * width, end);
            }
            (at, start) = (at + block_bytes(width), start + end);
        }
        put(at, lengths.len() as u64 | (width as u64) << u32::BITS);
        if start >> (8 * START_BYTES) != 0 {
            return Err(io::Error::other("a section stays under a terabyte"));
        }
        out.section(name, &bytes)
    }

    pub fn open(
        name: &'static str,
        earlier: Option<EarlierEnds>,
        sections: &Sections,
    ) -> Result<Self, Damaged> {
        let Ok(section) = sections.paged(name) else {
            let earlier = earlier.ok_or(Damaged::Malformed(name))?;
            let section = sections.paged(earlier.name).map_err(|_| Damaged::Malformed(name))?;
            let rows = (section.len() / earlier.width).checked_sub(earlier.has_start.into());
            let rows = rows.and_then(|rows| rows.try_into().ok()).ok_or(Damaged::Malformed(earlier.name))?;
            return Ok(Self { section, rows, width: earlier.width, earlier: Some(earlier) });
        };
        let body = section.len().checked_sub(TRAILER_BYTES).ok_or(Damaged::Malformed(name))?;
        let trailer = number(section.read(body..section.len()), 0, TRAILER_BYTES);
        let (rows, width) = (trailer as u32, trailer >> u32::BITS);
        if !(1..=START_BYTES).contains(&width) || section.len() != section_bytes(rows as usize, width) {
            return Err(Damaged::Malformed(name));
        }
        Ok(Self { section, rows, width, earlier: None })
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.section.len()
    }

    #[inline]
    pub fn span(&self, row: u32) -> Range<usize> {
        self.span_in(self.section.read(self.stretch(row)), row)
    }

    /// Only for prefetching.
    #[inline]
    pub fn unnoted_span(&self, row: u32) -> Range<usize> {
        self.span_in(&self.section.unnoted()[self.stretch(row)], row)
    }

    /// Asks the memory, and the disk too if it must, for what [`Self::span`] reads.
    #[inline]
    pub fn prefetch(&self, row: u32) {
        self.prefetch_from_memory(row);
        self.section.read_ahead(self.section.unnoted().get(self.stretch(row)).unwrap_or_default());
    }

    #[inline]
    pub fn prefetch_from_memory(&self, row: u32) {
        let Range { start, end } = self.stretch(row);
        [start, end - 1]
            .into_iter()
            .for_each(|at| prefetch(self.section.unnoted().as_ptr().wrapping_add(at)));
    }

    /// The part of the section that says where a row lies.
    #[inline(always)]
    fn stretch(&self, row: u32) -> Range<usize> {
        assert!(row < self.rows, "the segment has the row");
        let row = row as usize;
        match self.earlier {
            None => {
                let block = row / BLOCK_ROWS * block_bytes(self.width);
                block..block + START_BYTES + row % BLOCK_ROWS * self.width + 8
            }
            Some(EarlierEnds { has_start, .. }) => {
                let place = row + usize::from(has_start);
                place.saturating_sub(1) * self.width..(place + 1) * self.width
            }
        }
    }

    #[inline(always)]
    fn span_in(&self, stretch: &[u8], row: u32) -> Range<usize> {
        if self.earlier.is_some() {
            let (before, own) = stretch.split_at(stretch.len() - self.width);
            let whole = |bytes: &[u8]| bytes.iter().rev().fold(0, |sum, &byte| sum << 8 | usize::from(byte));
            return whole(before)..whole(own);
        }
        let (start, own) = (number(stretch, 0, START_BYTES), stretch.len() - 8);
        let is_first = (row as usize).is_multiple_of(BLOCK_ROWS);
        let before = number(stretch, own - self.width, self.width) * usize::from(!is_first);
        start + before..start + number(stretch, own, self.width)
    }
}

fn block_bytes(width: usize) -> usize {
    START_BYTES + BLOCK_ROWS * width
}

fn section_bytes(rows: usize, width: usize) -> usize {
    rows.div_ceil(BLOCK_ROWS) * block_bytes(width) + TRAILER_BYTES
}

#[inline(always)]
fn number(bytes: &[u8], at: usize, width: usize) -> usize {
    let wide = u64::from_le_bytes(*bytes[at..].first_chunk().expect("the trailer follows"));
    (wide & u64::MAX >> (64 - 8 * width)) as usize
}
