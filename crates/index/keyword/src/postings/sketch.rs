//! A common word's list in the form that a search sweeps: nearly its tf in every row, in a byte for four rows.
//!
//! Rows come in *strips* of 256. Cell `i` of a strip stands for its rows `i`, `i + 64`, `i + 128` and `i + 192`. Its
//! high four bits say which of them have the word, and its low four give the *class* of their greatest tf. Empty
//! cells are left out, so one SIMD step spreads a strip's cells over a register, and any strip is found at once.
//!
//! A sketch is stored as its cells, a head for each strip unless it keeps every cell, where each group's cells start,
//! and each strip's greatest class.

use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U32, U64},
};

use super::NewList;
use crate::{
    encoding::{Reader, ones, prefetch},
    segment::ZONES_AT_ONCE,
};

pub(crate) const STRIP_ROWS: u32 = 256;
/// The strips that a [`Stretch`] can reach.
pub(crate) const STRETCH: usize = 64;
/// The strips that are swept together, with their sums in 16 registers.
pub(crate) const QUAD: usize = 4;
/// A head counts its cells from the start of a group of this many strips, which takes 16 bits.
const GROUP: usize = 1024;

/// The greatest tf of each class.
pub(crate) const CLASS_TFS: [u32; 16] = [0, 1, 2, 3, 4, 5, 6, 8, 10, 13, 17, 23, 32, 48, 96, i32::MAX as u32];
/// The classes up to this one have a single tf.
const LAST_EXACT_CLASS: u8 = 6;
static CLASSES: [u8; 256] = {
    let (mut classes, mut tf) = ([0; 256], 1);
    while tf < classes.len() {
        classes[tf] = classes[tf - 1] + (tf as u32 > CLASS_TFS[classes[tf - 1] as usize]) as u8;
        tf += 1;
    }
    classes
};

/// Sketches take about 165 bytes for each document of 100 words. With 128 here they take 60 fewer, and searches are
/// 9% slower: see `journal/keyword-sketches.md`.
const SKETCHED_ONE_IN: usize = 256;
const FEWEST_POSTINGS: usize = 64;
/// A word in one row in this many keeps its few empty cells, so that finding a strip needs no head.
const FULL_ONE_IN: usize = 6;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Head {
    /// A bit for each cell that is kept.
    kept: U64,
    start: U16,
}

type Line = [u8; 64];

#[derive(Clone, Copy)]
pub(crate) struct Sketch<'a> {
    /// Goes on for a [`QUAD`] past the last strip. Empty if every cell is kept.
    heads: &'a [Head],
    /// Where each group's cells start.
    groups: &'a [U32],
    /// The greatest class in each strip, and in a [`STRETCH`] past the last.
    peaks: &'a [u8],
    /// Has a line from every head's start, or for every strip and a [`QUAD`] more.
    cells: &'a [u8],
    cells_per_strip: u32,
    is_full: bool,
}

/// One strip: which cells it keeps, and those cells, followed by other bytes.
#[derive(Clone, Copy)]
pub(crate) struct Strip<'a> {
    pub kept: u64,
    pub cells: &'a [u8; 64],
}

/// The strips of one zone, as a sweep reads them.
#[derive(Clone, Copy)]
pub(crate) enum Stretch<'a> {
    Full(FullStretch<'a>),
    Packed(PackedStretch<'a>),
}

#[derive(Clone, Copy)]
pub(crate) struct FullStretch<'a> {
    lines: &'a [Line],
    /// How many lines on it prefetches.
    ahead: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct PackedStretch<'a> {
    heads: &'a [Head],
    /// From the start of the first head's group.
    cells: &'a [u8],
    /// How many heads and cells on it prefetches.
    ahead: [usize; 2],
}

impl<'a> Sketch<'a> {
    /// Names the stored form, and which lists have one. Files with another get their sketches made in memory.
    pub const LAYOUT: u32 = 1;

    /// Whether a list of `count` postings is swept as a sketch. Every list with a bitmap is.
    #[inline]
    pub fn suits(count: usize, rows: u32) -> bool {
        count >= FEWEST_POSTINGS.max(rows as usize / SKETCHED_ONE_IN)
    }

    /// Appends the sketch of a list in a segment of `rows` rows.
    pub fn write(list: NewList<'_>, rows: u32, out: &mut Vec<u8>) {
        let strips = rows.div_ceil(STRIP_ROWS) as usize + QUAD;
        let (is_full, first_cell) = (list.rows.len() * FULL_ONE_IN >= rows as usize, out.len());
        let (mut heads, mut groups) = (Vec::with_capacity(strips), Vec::new());
        let mut peaks = vec![0; strips - QUAD + STRETCH];
        let mut postings = list.rows.iter().zip(list.tfs).peekable();
        for (strip, peak) in peaks[..strips].iter_mut().enumerate() {
            let (mut own, mut kept) = ([0; 64], 0);
            while let Some((&row, &tf)) = postings.next_if(|&(&row, _)| (row / STRIP_ROWS) as usize == strip)
            {
                let (cell, class) = (&mut own[row as usize % 64], CLASSES[tf.min(255) as usize]);
                *cell = *cell & 0xf0 | 0x10 << (row / 64 % 4) | class.max(*cell & 0xf);
                (kept, *peak) = (kept | 1 << (row % 64), class.max(*peak));
            }
            let cells = (out.len() - first_cell) as u32;
            if strip.is_multiple_of(GROUP) {
                groups.push(U32::new(cells));
            }
            if is_full {
                out.extend_from_slice(&own);
            } else {
                let start = (cells - groups[strip / GROUP].get()) as u16;
                heads.push(Head { kept: kept.into(), start: start.into() });
                out.extend(ones(kept).map(|cell| own[cell as usize % 64]));
            }
        }
        for part in [&[0; 64], heads.as_bytes(), groups.as_bytes(), &peaks] {
            out.extend_from_slice(part);
        }
    }

    /// Reads all that [`Self::write`] appended for a list of `count` postings.
    #[inline]
    pub fn read(stored: &'a [u8], count: usize, rows: u32) -> Self {
        let (strips, is_full) = (rows.div_ceil(STRIP_ROWS) as usize, count * FULL_ONE_IN >= rows as usize);
        let (heads, groups) = (if is_full { 0 } else { strips + QUAD }, (strips + QUAD).div_ceil(GROUP));
        let cells = stored.len() - heads * size_of::<Head>() - groups * size_of::<U32>() - strips - STRETCH;
        let mut reader = Reader(stored);
        Self {
            cells: reader.array(cells),
            heads: reader.array(heads),
            groups: reader.array(groups),
            peaks: reader.0,
            cells_per_strip: if is_full { 64 } else { (cells as u32 - 64).div_ceil(strips as u32) },
            is_full,
        }
    }

    #[inline(always)]
    fn lines(&self) -> &'a [Line] {
        self.cells.as_chunks().0
    }

    /// The greatest class in each strip from `first` on.
    #[inline(always)]
    pub fn peaks(&self, first: usize) -> &[u8; STRETCH] {
        prefetch(self.peaks, first + ZONES_AT_ONCE * STRETCH);
        self.peaks[first..].first_chunk().expect("the peaks are padded")
    }

    /// The strips from `first` to the end of its zone. Reading one starts loading the one that is `ahead` further on.
    #[inline(always)]
    pub fn stretch(&self, first: usize, ahead: usize) -> Stretch<'a> {
        if self.is_full {
            return Stretch::Full(FullStretch { lines: &self.lines()[first..], ahead });
        }
        let heads = &self.heads[first..];
        let cells = &self.cells[self.groups[first / GROUP].get() as usize..];
        Stretch::Packed(PackedStretch {
            heads,
            cells,
            ahead: [ahead + QUAD, ahead * self.cells_per_strip as usize + 128],
        })
    }

    #[inline(always)]
    pub fn strip(&self, strip: usize) -> Strip<'a> {
        if self.is_full {
            return Strip { kept: u64::MAX, cells: &self.lines()[strip] };
        }
        let Head { kept, start } = self.heads[strip];
        let start = self.groups[strip / GROUP].get() as usize + usize::from(start);
        Strip { kept: kept.get(), cells: self.cells[start..].first_chunk().expect("the cells are padded") }
    }

    /// Starts loading what a search of the segment reads first.
    pub fn prefetch_start(&self) {
        (0..self.peaks.len().min(ZONES_AT_ONCE * STRETCH))
            .step_by(64)
            .for_each(|at| prefetch(self.peaks, at));
        prefetch(self.groups, 0);
    }

    /// Starts loading the strips that a sweep from `first` on reads before any that it has asked for itself.
    #[inline(always)]
    pub fn prefetch_sweep(&self, first: usize, ahead: usize) {
        let strips = (ahead + QUAD).min(self.peaks.len() - STRETCH - first);
        let mut start = 64 * first;
        if !self.is_full {
            (first..first + strips + 5).step_by(6).for_each(|strip| prefetch(self.heads, strip));
            start = if first == 0 {
                0
            } else {
                self.groups[first / GROUP].get() as usize + usize::from(self.heads[first].start)
            };
        }
        (start / 64..(start + strips * self.cells_per_strip as usize) / 64 + 2)
            .for_each(|line| prefetch(self.lines(), line));
    }

    /// The first of two steps that let the cache misses of many strips overlap.
    #[inline(always)]
    pub fn prefetch_head(&self, strip: usize) {
        if self.is_full { prefetch(self.lines(), strip) } else { prefetch(self.heads, strip) }
    }

    #[inline(always)]
    pub fn prefetch_cells(&self, strip: usize) {
        if !self.is_full {
            let cells = self.strip(strip).cells;
            prefetch(cells, 0);
            prefetch(cells, 63);
        }
    }
}

/// The class that bounds a row's tf, and whether that is its tf. `quarter` has a bit for which of the cell's rows it is.
#[inline(always)]
pub(crate) fn class_in(cell: u8, quarter: u8) -> (u8, bool) {
    let class = if cell >> 4 & quarter != 0 { cell & 0xf } else { 0 };
    (class, class <= if cell >> 4 == quarter { LAST_EXACT_CLASS } else { 1 })
}

impl<'a> FullStretch<'a> {
    /// The cells of four strips.
    #[inline(always)]
    pub fn quad(&self, quad: usize) -> [&'a [u8; 64]; QUAD] {
        let lines: &[Line; QUAD] = self.lines[QUAD * quad..].first_chunk().expect("the cells are padded");
        (0..QUAD).for_each(|line| tidemark_segment::prefetch(lines.as_ptr().wrapping_add(line + self.ahead)));
        lines.each_ref()
    }
}

impl<'a> PackedStretch<'a> {
    #[inline(always)]
    pub fn quad(&self, quad: usize) -> [Strip<'a>; QUAD] {
        let heads: &[Head; QUAD] = self.heads[QUAD * quad..].first_chunk().expect("the heads are padded");
        let last_start = self.cells.len().checked_sub(64).expect("the cells are padded");
        let strip = |Head { kept, start }| {
            // SAFETY: 64 bytes follow `last_start`. Only a damaged head starts later.
            let cells = unsafe { &*self.cells.as_ptr().add(usize::from(start).min(last_start)).cast() };
            Strip { kept: kept.get(), cells }
        };
        let strips = [strip(heads[0]), strip(heads[1]), strip(heads[2]), strip(heads[3])];
        tidemark_segment::prefetch(heads.as_ptr().wrapping_add(self.ahead[0]));
        tidemark_segment::prefetch(strips[0].cells.as_ptr().wrapping_add(self.ahead[1]));
        tidemark_segment::prefetch(strips[2].cells.as_ptr().wrapping_add(self.ahead[1]));
        strips
    }
}
