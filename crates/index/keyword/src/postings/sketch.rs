//! A common word's list in the form that a search sweeps: a bound on its tf in every row, at a place that the row gives.
//!
//! Rows come in *strips* of 512, and two strips make a *quad*. A *cell* stands for four rows that lie 64 apart, so each
//! half of a strip has 64 cells. A cell with no row is 0. Tfs fall into 16 *classes*.
//!
//! | Cell | Size | Says |
//! | --- | --- | --- |
//! | Coarse | Half a byte. The strip's first half has the low bits | Which row has the word, or that several do, and whether the greatest tf is 1, 2 or more |
//! | Full | A byte | In its high bits which rows have the word, and in its low ones their greatest class |
//!
//! Later rows are longer, so more of them have the word. The first quads have coarse cells, and the others full ones.
//! Then comes a byte for each quad with its greatest class, its *peak*. The sketch's size tells where the full cells begin.

use std::hint::select_unpredictable;

use super::{NewList, writer::is_dense};
use crate::{
    encoding::{Reader, prefetch},
    segment::Lengths,
};

pub(crate) const STRIP_ROWS: u32 = 512;
pub(crate) const QUAD_ROWS: u32 = 2 * STRIP_ROWS;
pub(crate) const PEAKS_AT_ONCE: usize = 64;

/// A byte for each cell of half a strip, or half a byte for each cell of a whole one.
pub(crate) type Line = [u8; LINE];
const LINE: usize = 64;

/// In a full cell, the bit for the last row is set if that row *lacks* the word, which is what a byte shuffle needs to give 0.
pub(crate) const INVERTED: u8 = 0x80;

/// The greatest tf of each class.
pub(crate) const CLASS_TFS: [u32; 16] = [0, 1, 2, 3, 4, 5, 6, 8, 10, 13, 17, 23, 32, 48, 96, i32::MAX as u32];
pub(crate) const LAST_CLASS: u8 = 15;
/// The classes up to this one have a single tf.
const LAST_EXACT_CLASS: u8 = 6;
/// By tf.
pub(crate) static CLASSES: [u8; 256] = {
    let (mut classes, mut tf) = ([0; 256], 1);
    while tf < classes.len() {
        classes[tf] = classes[tf - 1] + (tf as u32 > CLASS_TFS[classes[tf - 1] as usize]) as u8;
        tf += 1;
    }
    classes
};

/// Where more rows have the word, too many coarse cells would have several, and so bound all four.
const FULL_ONE_IN: usize = 8;

/// A coarse cell has one of three *levels*: a greatest tf of 1, of 2, or of more. One with several rows is just that.
const fn lone_cell(row: usize, level: usize) -> usize {
    4 * level + row
}

const fn level_of(cell: usize) -> usize {
    if cell < 4 { cell } else { cell / 4 }
}

/// For each of a coarse cell's rows, and each value of the cell, the class that bounds the row's tf.
pub(crate) static COARSE_CLASSES: [[u8; 16]; 4] = {
    let (mut classes, mut step) = ([[0; 16]; 4], 0);
    while step < 4 * 16 {
        let (row, cell) = (step / 16, step % 16);
        if cell < 4 || cell % 4 == row {
            classes[row][cell] = [0, 1, 2, LAST_CLASS][level_of(cell)];
        }
        step += 1;
    }
    classes
};

/// What a coarse cell becomes when it gains a row, by its value and by that of a cell with only that row.
static JOINED: [[u8; 16]; 16] = {
    let (mut joined, mut step) = ([[0; 16]; 16], 0);
    while step < 16 * 16 {
        let (cell, lone) = (step / 16, step % 16);
        let level = if level_of(cell) > level_of(lone) { level_of(cell) } else { level_of(lone) };
        joined[cell][lone] = if cell == 0 { lone } else { level } as u8;
        step += 1;
    }
    joined
};

/// What a sketch says of one row's tf.
#[derive(Clone, Copy)]
pub(crate) struct Reading(u8);

impl Reading {
    const fn new(class: u8, is_exact: bool) -> Self {
        Self(class | (!is_exact as u8) << 4)
    }

    /// It bounds the tf, as the quad's peak does.
    #[inline(always)]
    pub fn class(self) -> u8 {
        self.0 % 16
    }

    /// Otherwise the tf may be less than the class's greatest, or even 0.
    #[inline(always)]
    pub fn is_exact(self) -> bool {
        self.0 < 16
    }
}

/// By which 64 rows of its strip a row is among, and by the byte that has its cell.
type Readings = [[Reading; 256]; 8];

/// Of coarse cells, and of full ones.
static READINGS: [Readings; 2] = {
    let (mut readings, mut step) = ([[[Reading(0); 256]; 8]; 2], 0);
    while step < 8 * 256 {
        let (eighth, byte) = (step / 256, step % 256);
        let cell = byte >> (eighth / 4 * 4) & 15;
        let class = COARSE_CLASSES[eighth % 4][cell];
        readings[0][eighth][byte] = Reading::new(class, class == 0 || cell >= 4 && class < LAST_CLASS);

        let (rows, own) = ((byte as u8 ^ INVERTED) >> 4, 1 << (eighth % 4));
        let class = if rows & own != 0 { byte as u8 % 16 } else { 0 };
        readings[1][eighth][byte] =
            Reading::new(class, class <= if rows == own { LAST_EXACT_CLASS } else { 1 });
        step += 1;
    }
    readings
};

#[derive(Clone, Copy)]
pub(crate) struct Sketch<'a> {
    lines: &'a [Line],
    /// Goes on for [`PEAKS_AT_ONCE`] past the last quad.
    peaks: &'a [u8],
    full_from: FullFrom,
}

/// The first row that has a full cell, which is the first of a quad, or past the last.
#[derive(Clone, Copy)]
struct FullFrom(u32);

impl FullFrom {
    #[inline(always)]
    fn has(self, row: u32) -> bool {
        row >= self.0
    }

    /// The line with a row's cell.
    #[inline(always)]
    fn line_of(self, row: u32) -> usize {
        (row as usize + row.saturating_sub(self.0) as usize) / STRIP_ROWS as usize
    }

    /// The byte with a row's cell.
    #[inline(always)]
    fn place_of(self, row: u32) -> usize {
        self.line_of(row) * LINE + row as usize % LINE
    }
}

/// The cells from some quad on, by strip. Coarse ones may be followed by full ones.
pub(crate) enum Cells<'a> {
    Coarse(&'a [Line]),
    Full(&'a [[Line; 2]]),
}

impl<'a> Sketch<'a> {
    /// Whether a list of `count` postings has a sketch. Just those with a bitmap do.
    #[inline]
    pub fn suits(count: usize, rows: u32) -> bool {
        is_dense(count, rows)
    }

    /// Where as many of the segment's steps come before as have the word in few of their rows.
    fn full_from(list: NewList<'_>, lengths: &Lengths) -> FullFrom {
        let (rows, step, mut left, mut first) = (lengths.rows(), lengths.step_rows(), list.rows, 0);
        for start in (0..rows).step_by(step as usize) {
            let count = left.partition_point(|&row| row < start + step);
            left = &left[count..];
            if count * FULL_ONE_IN < step.min(rows - start) as usize {
                first += step;
            }
        }
        FullFrom(first.min(rows.next_multiple_of(QUAD_ROWS)))
    }

    /// Appends the sketch of a list in a segment of these lengths.
    pub fn write(list: NewList<'_>, lengths: &Lengths, out: &mut Vec<u8>) {
        let (full_from, quads) = (Self::full_from(list, lengths), lengths.rows().div_ceil(QUAD_ROWS));
        let (first, bytes) = (out.len(), full_from.place_of(quads * QUAD_ROWS));
        out.resize(first + bytes + quads as usize + PEAKS_AT_ONCE, 0);
        let (cells, peaks) = out[first..].split_at_mut(bytes);
        let (mut last_quad, mut peak) = (0, 0);
        for (&row, &tf) in list.rows.iter().zip(list.tfs) {
            // On x86, a choice between bytes becomes a branch. So these are 32 bits wide.
            let class = u32::from(CLASSES[tf.min(255) as usize]);
            let byte = &mut cells[full_from.place_of(row)];
            let stored = u32::from(*byte);
            *byte = if full_from.has(row) {
                let if_empty = stored.wrapping_sub(1) >> u8::BITS;
                let before = stored | if_empty & u32::from(INVERTED);
                (before & 0xf0 ^ 0x10 << (row / 64 % 4)) | class.max(stored & 0xf)
            } else {
                let shift = row / 256 % 2 * 4;
                let cell = stored >> shift & 15;
                let joined = JOINED[cell as usize][lone_cell(row as usize / 64 % 4, class.min(3) as usize)];
                stored ^ (cell ^ u32::from(joined)) << shift
            } as u8;
            let quad = (row / QUAD_ROWS) as usize;
            peak = select_unpredictable(quad == last_quad, peak, 0).max(class);
            (peaks[quad], last_quad) = (peak as u8, quad);
        }
    }

    /// Reads all that [`Self::write`] appended.
    #[inline]
    pub fn read(stored: &'a [u8], rows: u32) -> Self {
        let quads = rows.div_ceil(QUAD_ROWS) as usize;
        let lines = stored.len().saturating_sub(quads + PEAKS_AT_ONCE) / LINE;
        let mut reader = Reader(stored);
        Self {
            lines: reader.array(lines),
            peaks: reader.array(quads + PEAKS_AT_ONCE),
            full_from: FullFrom((4 * quads).saturating_sub(lines) as u32 * STRIP_ROWS),
        }
    }

    /// It may be the one after the last.
    pub fn first_full_quad(&self) -> usize {
        (self.full_from.0 / QUAD_ROWS) as usize
    }

    #[inline(always)]
    pub fn is_full_at(&self, quad: usize) -> bool {
        self.full_from.has(quad as u32 * QUAD_ROWS)
    }

    #[inline(always)]
    pub fn cells_from(&self, quad: usize) -> Cells<'a> {
        let lines = &self.lines[self.full_from.line_of(quad as u32 * QUAD_ROWS)..];
        if self.is_full_at(quad) { Cells::Full(lines.as_chunks().0) } else { Cells::Coarse(lines) }
    }

    #[inline(always)]
    pub fn reading(&self, row: u32) -> Reading {
        let byte = self.lines.as_flattened()[self.full_from.place_of(row)];
        READINGS[usize::from(self.full_from.has(row))][row as usize / 64 % 8][usize::from(byte)]
    }

    /// That of a row's quad.
    #[inline(always)]
    pub fn peak(&self, row: u32) -> u8 {
        self.peaks[(row / QUAD_ROWS) as usize] % 16
    }

    /// The greatest class in each quad from `first` on.
    #[inline(always)]
    pub fn peaks(&self, first: usize) -> &[u8; PEAKS_AT_ONCE] {
        self.peaks[first..].first_chunk().expect("the peaks are padded")
    }

    #[inline(always)]
    pub fn prefetch_peaks(&self, first: usize) {
        prefetch(self.peaks, first);
        prefetch(self.peaks, first + PEAKS_AT_ONCE - 1);
    }

    #[inline(always)]
    pub fn prefetch_quad(&self, quad: usize) {
        let [first, end] = [quad, quad + 1].map(|quad| self.full_from.line_of(quad as u32 * QUAD_ROWS));
        (first..end).for_each(|line| prefetch(self.lines, line));
    }

    /// Starts loading what [`Self::reading`] reads.
    #[inline(always)]
    pub fn prefetch_row(&self, row: u32) {
        prefetch(self.lines.as_flattened(), self.full_from.place_of(row));
    }
}
