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
//! A segment has up to 64 *steps*. Cells are full in the steps where many rows have the word: those of long texts, or of
//! near copies. After the cells come a byte for each quad with its greatest class, its *peak*, and a bit for each full step.

use std::{hint::select_unpredictable, ops::Range};

use super::{NewList, writer::is_dense};
use crate::encoding::{Reader, ones, prefetch};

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
const fn lone_cell(row: u8, level: u8) -> u8 {
    4 * level + row
}

#[inline(always)]
const fn level_of(cell: u8) -> u8 {
    if cell < 4 { cell } else { cell / 4 }
}

/// The class that bounds the tf of one of a coarse cell's rows.
#[inline(always)]
const fn coarse_class(cell: u8, row: u8) -> u8 {
    let class = if level_of(cell) == 3 { LAST_CLASS } else { level_of(cell) };
    if (cell < 4) | (cell % 4 == row) { class } else { 0 }
}

/// The class that bounds a row's tf, as its quad's peak also does, and whether that is its tf. If not, the tf may even be 0.
/// `byte` has its cell, and the row is in this `eighth` of its strip. It takes no branch, so it suits vectors.
#[inline(always)]
pub(crate) const fn read_cell(byte: u8, is_full: bool, eighth: u8) -> (u8, bool) {
    let cell = if eighth < 4 { byte % 16 } else { byte / 16 };
    let coarse = coarse_class(cell, eighth % 4);
    let is_coarse_exact = (coarse == 0) | (cell >= 4) & (coarse < LAST_CLASS);

    let (rows, own) = (byte ^ INVERTED, if eighth & 1 == 0 { 0x10 } else { 0x20 });
    let own = if eighth & 2 == 0 { own } else { own * 4 };
    let full = if rows & own != 0 { byte % 16 } else { 0 };
    let is_full_exact = full <= if rows & 0xf0 == own { LAST_EXACT_CLASS } else { 1 };
    (if is_full { full } else { coarse }, is_full & is_full_exact | !is_full & is_coarse_exact)
}

/// [`coarse_class`], by row and cell.
pub(crate) static COARSE_CLASSES: [[u8; 16]; 4] = {
    let (mut classes, mut step) = ([[0; 16]; 4], 0);
    while step < 4 * 16 {
        classes[step / 16][step % 16] = coarse_class(step as u8 % 16, step as u8 / 16);
        step += 1;
    }
    classes
};

/// What a coarse cell becomes when it gains a row, by its value and by that of a cell with only that row.
static JOINED: [[u8; 16]; 16] = {
    let (mut joined, mut step) = ([[0; 16]; 16], 0);
    while step < 16 * 16 {
        let (cell, lone) = ((step / 16) as u8, step as u8 % 16);
        let level = if level_of(cell) > level_of(lone) { level_of(cell) } else { level_of(lone) };
        joined[step / 16][step % 16] = if cell == 0 { lone } else { level };
        step += 1;
    }
    joined
};

/// The class that [`read_cell`] gives, by kind, eighth and byte.
static READ_CLASSES: [[[u8; 256]; 8]; 2] = {
    let (mut classes, mut step) = ([[[0; 256]; 8]; 2], 0);
    while step < 2 * 8 * 256 {
        let (kind, eighth) = (step / (8 * 256), step / 256 % 8);
        classes[kind][eighth][step % 256] = read_cell(step as u8, kind == 1, eighth as u8).0;
        step += 1;
    }
    classes
};

/// Which 64 rows of its strip a row is among.
#[inline(always)]
pub(crate) fn eighth_of(row: u32) -> u8 {
    (row / 64 % 8) as u8
}

/// Where the byte with a row's cell is among those of its quad.
#[inline(always)]
pub(crate) fn place_in_quad(row: u32, is_full: bool) -> u8 {
    Steps { shift: QUAD_ROWS.ilog2(), full: is_full.into() }.place_of(row % QUAD_ROWS) as u8
}

#[derive(Clone, Copy)]
pub(crate) struct Sketch<'a> {
    lines: &'a [Line],
    /// Goes on for [`PEAKS_AT_ONCE`] past the last quad.
    peaks: &'a [u8],
    steps: Steps,
}

/// Which rows have full cells.
#[derive(Clone, Copy)]
struct Steps {
    /// From a row to its step.
    shift: u32,
    full: u64,
}

impl Steps {
    /// There are about 16, or as many more as keep them to 16 quads. No quad is past the 64th, nor is the segment's end.
    #[inline(always)]
    fn coarse(rows: u32) -> Self {
        let least = (u64::from(rows) + u64::from(QUAD_ROWS)).next_power_of_two().ilog2() - 6;
        Self { shift: (rows / 16).clamp(QUAD_ROWS, 16 * QUAD_ROWS).ilog2().max(least), full: 0 }
    }

    fn of(list: NewList<'_>, rows: u32) -> Self {
        let (mut steps, mut left) = (Self::coarse(rows), list.rows);
        for step in 0..=(rows - 1) >> steps.shift {
            let count = left.partition_point(|&row| row >> steps.shift == step);
            let own_rows = (rows - (step << steps.shift)).min(1 << steps.shift);
            steps.full |= u64::from(count * FULL_ONE_IN >= own_rows as usize) << step;
            left = &left[count..];
        }
        steps
    }

    #[inline(always)]
    fn is_full(self, row: u32) -> bool {
        self.full.wrapping_shr(row >> self.shift) & 1 == 1
    }

    /// The line with a row's cell. A row that has a full cell counts twice.
    #[inline(always)]
    fn line_of(self, row: u32) -> usize {
        let before = (self.full & !u64::MAX.wrapping_shl(row >> self.shift)).count_ones() as usize;
        let own = select_unpredictable(self.is_full(row), row as usize & ((1 << self.shift) - 1), 0);
        (row as usize + (before << self.shift) + own) / STRIP_ROWS as usize
    }

    /// The byte with a row's cell.
    #[inline(always)]
    fn place_of(self, row: u32) -> usize {
        self.line_of(row) * LINE + row as usize % LINE
    }
}

pub(crate) const FOUND_AT_ONCE: usize = 8;

/// The place of the byte with a row's cell in the high half, and that of its table among the [`READ_CLASSES`] in the low one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Found(u64);

impl Found {
    #[inline(always)]
    pub fn is_full(self) -> bool {
        self.0 & 8 << 8 != 0
    }
}

/// The cells from some quad on, by strip. They may be followed by those of the other kind.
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

    /// Appends the sketch of a list in a segment of so many rows.
    pub fn write(list: NewList<'_>, rows: u32, out: &mut Vec<u8>) {
        let (steps, quads) = (Steps::of(list, rows), rows.div_ceil(QUAD_ROWS));
        let (first, bytes) = (out.len(), steps.place_of(quads * QUAD_ROWS));
        out.resize(first + bytes + quads as usize + PEAKS_AT_ONCE, 0);
        out.extend(steps.full.to_le_bytes());
        let (cells, peaks) = out[first..].split_at_mut(bytes);
        let (mut last_quad, mut peak) = (0, 0);
        for (&row, &tf) in list.rows.iter().zip(list.tfs) {
            // On x86, a choice between bytes becomes a branch. So these are 32 bits wide.
            let class = u32::from(CLASSES[tf.min(255) as usize]);
            let byte = &mut cells[steps.place_of(row)];
            let stored = u32::from(*byte);
            *byte = if steps.is_full(row) {
                let if_empty = stored.wrapping_sub(1) >> u8::BITS;
                let before = stored | if_empty & u32::from(INVERTED);
                (before & 0xf0 ^ 0x10 << (row / 64 % 4)) | class.max(stored & 0xf)
            } else {
                let shift = row / 256 % 2 * 4;
                let cell = stored >> shift & 15;
                let joined =
                    JOINED[cell as usize][usize::from(lone_cell((row / 64 % 4) as u8, class.min(3) as u8))];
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
        let (stored, &full) = stored.split_last_chunk().expect("a sketch ends in its steps");
        let peaks = rows.div_ceil(QUAD_ROWS) as usize + PEAKS_AT_ONCE;
        let mut reader = Reader(stored);
        Self {
            lines: reader.array(stored.len().saturating_sub(peaks) / LINE),
            peaks: reader.array(peaks),
            steps: Steps { full: u64::from_le_bytes(full), ..Steps::coarse(rows) },
        }
    }

    /// The quads whose cells are of another kind than those before them. The last may be past the segment's end.
    pub fn changes(&self) -> impl Iterator<Item = usize> {
        let Steps { shift, full } = self.steps;
        ones(full ^ full << 1).map(move |step| ((step as usize) << shift) / QUAD_ROWS as usize)
    }

    #[inline(always)]
    pub fn is_full_at(&self, quad: usize) -> bool {
        self.steps.is_full(quad as u32 * QUAD_ROWS)
    }

    #[inline(always)]
    pub fn cells_from(&self, quad: usize) -> Cells<'a> {
        let lines = &self.lines[self.steps.line_of(quad as u32 * QUAD_ROWS)..];
        if self.is_full_at(quad) { Cells::Full(lines.as_chunks().0) } else { Cells::Coarse(lines) }
    }

    /// Those of some whole quads.
    #[inline(always)]
    pub fn lines_of(&self, rows: Range<u32>) -> &'a [Line] {
        self.lines.get(self.steps.line_of(rows.start)..self.steps.line_of(rows.end)).unwrap_or_default()
    }

    /// The bytes from a quad's first on.
    #[inline(always)]
    pub fn bytes_from(&self, quad: usize) -> &'a [u8] {
        self.lines[self.steps.line_of(quad as u32 * QUAD_ROWS)..].as_flattened()
    }

    /// Where some rows' cells are. It takes no branch, so it suits vectors.
    #[inline(always)]
    pub fn find(&self, rows: &[u32; FOUND_AT_ONCE]) -> [Found; FOUND_AT_ONCE] {
        let mut found = [Found(0); _];
        for (found, &row) in found.iter_mut().zip(rows) {
            let (row, Steps { shift, full }) = (u64::from(row), self.steps);
            let step = (row >> shift) % 64;
            let (is_full, before) = (full >> step & 1, u64::from((full & !(u64::MAX << step)).count_ones()));
            let own = row & ((1 << shift) - 1) & is_full.wrapping_neg();
            let place =
                (row + (before << shift) + own) / u64::from(STRIP_ROWS) * LINE as u64 + row % LINE as u64;
            *found = Found(place << 32 | (8 * is_full + row / 64 % 8) << 8);
        }
        found
    }

    #[inline(always)]
    pub fn prefetch_found(&self, found: Found) {
        prefetch(self.lines.as_flattened(), (found.0 >> 32) as usize);
    }

    #[inline(always)]
    pub fn byte(&self, found: Found) -> u8 {
        self.lines.as_flattened()[(found.0 >> 32) as usize]
    }

    /// It bounds the row's tf, as its quad's peak does.
    #[inline(always)]
    pub fn class(&self, found: Found) -> u8 {
        READ_CLASSES.as_flattened().as_flattened()[(found.0 as usize & 0xf00) | usize::from(self.byte(found))]
            % 16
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
        let [first, end] = [quad, quad + 1].map(|quad| self.steps.line_of(quad as u32 * QUAD_ROWS));
        (first..end).for_each(|line| prefetch(self.lines, line));
    }

    /// Starts loading what [`Self::class`] reads.
    #[inline(always)]
    pub fn prefetch_row(&self, row: u32) {
        prefetch(self.lines.as_flattened(), self.steps.place_of(row));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn cells_of_both_kinds_bound_every_tf_and_are_exact_where_they_say_so() {
        let random = &mut StdRng::seed_from_u64(1);
        for segment_rows in [200, 1024, 5000, 40_001, 1 << 20] {
            // The word is in few rows, in ever more, in ever fewer, and in most.
            for (first_share, last_share) in [(0.05, 0.05), (0.0, 0.3), (0.3, 0.0), (0.9, 0.9)] {
                let mut tf_in = |row: u32| {
                    let share =
                        first_share + (last_share - first_share) * f64::from(row) / f64::from(segment_rows);
                    f64::powf(300.0, random.random::<f64>().powi(4)) as u32
                        * u32::from(random.random_bool(share))
                };
                let all = Vec::from_iter((0..segment_rows).map(&mut tf_in));
                let (rows, tfs): (Vec<_>, Vec<_>) = (0..).zip(&all).filter(|own| *own.1 > 0).unzip();
                let mut stored = Vec::new();
                Sketch::write(NewList { rows: &rows, tfs: &tfs }, segment_rows, &mut stored);
                let sketch = Sketch::read(&stored, segment_rows);

                if segment_rows > 2 * QUAD_ROWS {
                    let kinds =
                        [0, (segment_rows - 1) / QUAD_ROWS].map(|quad| sketch.is_full_at(quad as usize));
                    assert_eq!(kinds, [first_share > 0.2, last_share > 0.2]);
                }
                let mut exact = 0;
                for (row, &tf) in (0..).zip(&all) {
                    let cell = sketch.find(&[row; _])[row as usize % FOUND_AT_ONCE];
                    let (class, is_exact) = read_cell(sketch.byte(cell), cell.is_full(), eighth_of(row));
                    assert_eq!(class, sketch.class(cell));
                    let in_quad = sketch.bytes_from((row / QUAD_ROWS) as usize);
                    assert_eq!(sketch.byte(cell), in_quad[usize::from(place_in_quad(row, cell.is_full()))]);
                    let bound = CLASS_TFS[usize::from(class.min(sketch.peak(row)))];
                    assert!(if is_exact { bound == tf } else { bound >= tf }, "{tf} read as {bound}");
                    exact += u32::from(is_exact);
                }
                assert!(last_share > 0.5 || 4 * exact > 3 * segment_rows);
            }
        }
    }
}
