//! A common word's list in the form that a search sweeps: nearly its tf in every row, in a byte for four rows.
//!
//! Rows come in *strips* of 256, and four strips make a *quad*. Cell `i` of a strip stands for its rows `i`, `i + 64`,
//! `i + 128` and `i + 192`. Its high four bits say which of them have the word, and its low four give the *class* of
//! their greatest tf. A cell with no row is 0. Unless the word is in most cells, the empty ones are left out, and each
//! strip has a *head* with a bit for each cell that is kept.
//!
//! | Part | Form |
//! | --- | --- |
//! | quads | four heads of 8 bytes and then their cells; or 256 cells |
//! | padding | enough to read the last quad as if it kept every cell |
//! | where each quad starts, and where the last ends | 4 bytes each, only with heads |
//! | each quad's greatest class, its *peak* | a byte each |

use std::{hint::select_unpredictable, ops::Range};

use zerocopy::{
    IntoBytes,
    little_endian::{U32, U64},
    transmute_ref,
};

use super::NewList;
use crate::encoding::{Reader, prefetch};

pub(crate) const STRIP_ROWS: u32 = 256;
/// The strips that are swept together, with their sums in 16 registers.
pub(crate) const QUAD: usize = 4;
pub(crate) const QUAD_ROWS: u32 = QUAD as u32 * STRIP_ROWS;
/// The peaks that are read at once, which are those of the largest zone.
pub(crate) const STRETCH: usize = 16;

const LINE: usize = 64;
/// How far a sweep prefetches.
pub(crate) const BYTES_AHEAD: usize = 1024;
const HEADS_BYTES: usize = QUAD * size_of::<U64>();
const MOST_QUAD_BYTES: usize = HEADS_BYTES + QUAD * LINE;

/// The bit for a cell's last row is set if that row *lacks* the word, which is what a byte shuffle needs to give 0.
pub(crate) const INVERTED: u8 = 0x80;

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

/// Sketches take about 130 bytes for each document of 100 words. With 128 here they take 50 fewer, and searches are
/// 1-4% slower: see `journal/stored-sketches.md`.
const SKETCHED_ONE_IN: usize = 256;
const FEWEST_POSTINGS: usize = 64;
const _: () = assert!(FEWEST_POSTINGS > super::SHORT_POSTINGS, "a short record is written without a sketch");
/// For a word in one row in this many, heads would take about as much room as the empty cells.
const FULL_ONE_IN: usize = 3;

#[derive(Clone, Copy)]
pub(crate) struct Sketch<'a> {
    quads: &'a [u8],
    /// Empty if every cell is kept.
    starts: &'a [U32],
    /// Goes on for a [`STRETCH`] past the last quad.
    peaks: &'a [u8],
}

/// One strip: which cells it keeps, and those cells, followed by other bytes.
#[derive(Clone, Copy)]
pub(crate) struct Strip<'a> {
    pub kept: &'a U64,
    pub cells: &'a [u8; 64],
}

/// A quad with heads, followed by other bytes.
#[derive(Clone, Copy)]
pub(crate) struct PackedQuad<'a>(pub &'a [u8; MOST_QUAD_BYTES]);

/// Up to a [`STRETCH`] of quads with heads, as a sweep reads them.
#[derive(Clone, Copy)]
pub(crate) struct Stretch<'a> {
    /// A whole quad can be read from each start.
    starts: [u32; STRETCH],
    bytes: &'a [u8],
}

impl<'a> Sketch<'a> {
    /// Whether a list of `count` postings is swept as a sketch. Every list with a bitmap is.
    #[inline]
    pub fn suits(count: usize, rows: u32) -> bool {
        count >= FEWEST_POSTINGS.max(rows as usize / SKETCHED_ONE_IN)
    }

    #[inline]
    fn keeps_every_cell(count: usize, rows: u32) -> bool {
        count * FULL_ONE_IN >= rows as usize
    }

    /// Appends the sketch of a list in a segment of `rows` rows.
    pub fn write(list: NewList<'_>, rows: u32, out: &mut Vec<u8>) {
        crate::wide::wide(
            #[inline(always)]
            || Self::write_with_any_instructions(list, rows, out),
        );
    }

    #[inline(always)]
    fn write_with_any_instructions(list: NewList<'_>, rows: u32, out: &mut Vec<u8>) {
        let (quads, is_full) =
            (rows.div_ceil(QUAD_ROWS) as usize, Self::keeps_every_cell(list.rows.len(), rows));
        let mut heads = vec![if is_full { u64::MAX } else { 0 }; QUAD * quads];
        if !is_full {
            // Rows ascend, so a head is built in a register, and no row waits to read back what the last one stored.
            let (mut last, mut head) = (0, 0);
            for &row in list.rows {
                let strip = (row / STRIP_ROWS) as usize;
                head = select_unpredictable(strip == last, head, 0) | 1 << (row % 64);
                (heads[strip], last) = (head, strip);
            }
        }

        let (first, mut end) = (out.len(), out.len());
        out.resize(
            first + if is_full { quads * QUAD * LINE } else { quads * HEADS_BYTES + list.rows.len() },
            0,
        );
        let (mut starts, mut cells_at) = (Vec::with_capacity(quads + 1), Vec::with_capacity(heads.len()));
        for heads in heads.as_chunks::<QUAD>().0 {
            if !is_full {
                starts.push(U32::new((end - first) as u32));
                out[end..][..HEADS_BYTES].copy_from_slice(heads.map(U64::new).as_bytes());
                end += HEADS_BYTES;
            }
            for head in heads {
                cells_at.push(end);
                end += head.count_ones() as usize;
            }
        }
        if let Some(&last) = starts.last() {
            starts.push(U32::new((end - first) as u32));
            end = first + last.get() as usize + MOST_QUAD_BYTES;
        }
        out.resize(end, 0);

        let mut peaks = vec![0; quads + STRETCH];
        let (cells, mut last_quad, mut peak) = (&mut out[..], 0, 0);
        for (&row, &tf) in list.rows.iter().zip(list.tfs) {
            let strip = (row / STRIP_ROWS) as usize;
            // On x86, a choice between bytes becomes a branch. So these are 32 bits wide.
            let class = u32::from(CLASSES[tf.min(255) as usize]);
            let cell =
                &mut cells[cells_at[strip] + (heads[strip] & ((1 << (row % 64)) - 1)).count_ones() as usize];
            let stored = u32::from(*cell);
            let if_empty = stored.wrapping_sub(1) >> u8::BITS;
            let before = stored | if_empty & u32::from(INVERTED);
            *cell = ((before & 0xf0 ^ 0x10 << (row / 64 % 4)) | class.max(stored & 0xf)) as u8;
            peak = select_unpredictable(strip / QUAD == last_quad, peak, 0).max(class);
            (peaks[strip / QUAD], last_quad) = (peak as u8, strip / QUAD);
        }
        out.extend_from_slice(starts.as_bytes());
        out.extend_from_slice(&peaks);
    }

    /// Reads all that [`Self::write`] appended for a list of `count` postings.
    #[inline]
    pub fn read(stored: &'a [u8], count: usize, rows: u32) -> Self {
        let quads = rows.div_ceil(QUAD_ROWS) as usize;
        let starts = if Self::keeps_every_cell(count, rows) { 0 } else { quads + 1 };
        let mut reader = Reader(stored);
        Self {
            quads: reader.array(stored.len().saturating_sub(starts * size_of::<U32>() + quads + STRETCH)),
            starts: reader.array(starts),
            peaks: reader.0,
        }
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.starts.is_empty()
    }

    #[inline(always)]
    fn start(&self, quad: usize) -> usize {
        if self.is_full() { quad * QUAD * LINE } else { self.starts[quad].get() as usize }
    }

    /// The greatest class in each quad from `first` on.
    #[inline(always)]
    pub fn peaks(&self, first: usize) -> &[u8; STRETCH] {
        self.peaks[first..].first_chunk().expect("the peaks are padded")
    }

    /// Roughly, over all its strips.
    #[inline(always)]
    pub fn bytes_per_strip(&self) -> usize {
        self.quads.len() / (QUAD * (self.peaks.len() - STRETCH))
    }

    /// The cells of each strip, if none is left out.
    #[inline(always)]
    pub fn full(&self) -> Option<&'a [[u8; 64]]> {
        self.is_full().then_some(self.quads.as_chunks().0)
    }

    /// Sets `out` to the quads from `first` on, of a sketch that is not full.
    #[inline(always)]
    pub fn read_stretch(&self, first: usize, out: &mut Stretch<'a>) {
        let own = &self.starts[first..];
        tidemark_segment::prefetch(own.as_ptr().wrapping_add(3 * STRETCH));
        // Only a damaged quad starts later.
        let last = self.quads.len().checked_sub(MOST_QUAD_BYTES).expect("the quads are padded") as u32;
        out.bytes = self.quads;
        if let Some(&own) = own.first_chunk::<STRETCH>() {
            out.starts = std::array::from_fn(|quad| own[quad].get().min(last));
        } else {
            out.starts = [0; STRETCH];
            out.starts.iter_mut().zip(own).for_each(|(start, own)| *start = own.get().min(last));
        }
    }

    #[inline(always)]
    pub fn strip(&self, strip: usize) -> Strip<'a> {
        match self.full() {
            Some(strips) => Strip { kept: &U64::MAX_VALUE, cells: &strips[strip] },
            None => self.packed_strip(strip),
        }
    }

    /// The same for a sketch that is not full.
    #[inline(always)]
    pub fn packed_strip(&self, strip: usize) -> Strip<'a> {
        self.packed_quad(strip / QUAD).strip(strip % QUAD)
    }

    #[inline(always)]
    fn packed_quad(&self, quad: usize) -> PackedQuad<'a> {
        let start = self.starts[quad].get() as usize;
        PackedQuad(self.quads[start..start + MOST_QUAD_BYTES].first_chunk().expect("it has that many"))
    }

    /// Starts loading the peaks of some quads, as far as there are any.
    #[inline(always)]
    pub fn prefetch_peaks(&self, quads: Range<usize>) {
        prefetch_all(self.peaks, quads);
    }

    #[inline(always)]
    pub fn prefetch_starts(&self, quads: Range<usize>) {
        prefetch_all(self.starts, quads.start..quads.end + 1);
    }

    /// Starts loading what a sweep from `first` on reads before anything that it has asked for itself.
    #[inline(always)]
    pub fn prefetch_sweep(&self, first: usize) {
        let start = if first == 0 { 0 } else { self.start(first) };
        prefetch_all(self.quads, start..start + BYTES_AHEAD);
        self.prefetch_starts(first..first + BYTES_AHEAD / HEADS_BYTES);
    }

    /// The bytes of some quads, as far as there are any.
    #[inline(always)]
    pub fn bytes_of(&self, quads: Range<usize>) -> &'a [u8] {
        let count = self.peaks.len() - STRETCH;
        self.quads
            .get(self.start(quads.start.min(count))..self.start(quads.end.min(count)))
            .unwrap_or_default()
    }

    /// The first of two steps that bring in a whole quad.
    #[inline(always)]
    pub fn prefetch_quad_start(&self, quad: usize) {
        prefetch(self.starts, if self.is_full() { 0 } else { quad + 1 });
    }

    #[inline(always)]
    pub fn prefetch_quad(&self, quad: usize) {
        let Some(&[start, end]) = self.starts.get(quad..).and_then(<[U32]>::first_chunk) else {
            return (0..QUAD).for_each(|strip| prefetch(self.quads, (QUAD * quad + strip) * LINE));
        };
        let [start, end] = [start, end].map(|at| at.get() as usize);
        // The last strip is read as a whole line, wherever it ends.
        let last = end + LINE - 1;
        for line in 0..3 {
            prefetch(self.quads, last.min(start + line * LINE));
        }
        if last >= start + 2 * LINE {
            (3..5).for_each(|line| prefetch(self.quads, last.min(start + line * LINE)));
        }
    }

    /// The first of two steps that let the cache misses of many strips overlap.
    #[inline(always)]
    pub fn prefetch_start(&self, strip: usize) {
        if self.is_full() { prefetch(self.quads, strip * LINE) } else { prefetch(self.starts, strip / QUAD) }
    }

    /// Where a strip's cells start is in the heads, so this goes by the mean of its quad.
    #[inline(always)]
    pub fn prefetch_strip(&self, strip: usize) {
        let Some(&[start, end]) = self.starts.get(strip / QUAD..).and_then(<[U32]>::first_chunk) else {
            return prefetch(self.quads, strip * LINE);
        };
        let (start, cells) =
            (start.get() as usize, end.get().wrapping_sub(start.get()).saturating_sub(HEADS_BYTES as u32));
        let own = start + HEADS_BYTES + cells as usize * (strip % QUAD) / QUAD;
        prefetch(self.quads, start);
        prefetch(self.quads, own);
        prefetch(self.quads, own + LINE - 1);
    }
}

/// Starts loading as much of a range as the slice has.
#[inline(always)]
fn prefetch_all<T>(slice: &[T], range: Range<usize>) {
    let (mut at, end) = (range.start, range.end.min(slice.len()));
    while at < end {
        prefetch(slice, at);
        at += LINE / size_of::<T>();
    }
    if range.start < end {
        prefetch(slice, end - 1);
    }
}

/// The class that bounds a row's tf, and whether that is its tf. `quarter` has a bit for which of the cell's rows it is.
#[inline(always)]
pub(crate) fn class_in(cell: u8, quarter: u8) -> (u8, bool) {
    let rows = (cell ^ INVERTED) >> 4;
    let class = if rows & quarter != 0 { cell & 0xf } else { 0 };
    (class, class <= if rows == quarter { LAST_EXACT_CLASS } else { 1 })
}

impl<'a> PackedQuad<'a> {
    #[inline(always)]
    pub fn strip(self, place: usize) -> Strip<'a> {
        let cells = &self.0[HEADS_BYTES + self.cells_before(place)..];
        Strip {
            kept: &self.heads()[place],
            cells: cells.first_chunk().expect("a strip keeps at most a line"),
        }
    }

    #[inline(always)]
    fn heads(self) -> &'a [U64; QUAD] {
        transmute_ref!(self.0.first_chunk::<HEADS_BYTES>().expect("it has heads"))
    }

    /// How many cells the strips before this place keep.
    #[inline(always)]
    fn cells_before(self, place: usize) -> usize {
        let kept = |at: usize| self.heads()[at].get().count_ones() << (8 * at);
        // Each byte of the product is the sum of the bytes below it.
        ((kept(0) | kept(1) | kept(2)).wrapping_mul(0x0101_0100) >> (8 * place)) as u8 as usize
    }

    /// Starts loading the quad that a sweep comes to some time after this one.
    #[inline(always)]
    pub fn prefetch_ahead(self) {
        (0..3).for_each(|line| {
            tidemark_segment::prefetch(self.0.as_ptr().wrapping_add(BYTES_AHEAD + line * LINE))
        });
    }
}

impl<'a> Stretch<'a> {
    pub const NONE: Self = Self { starts: [0; STRETCH], bytes: &[0; MOST_QUAD_BYTES] };

    #[inline(always)]
    pub fn quad(&self, place: usize) -> PackedQuad<'a> {
        // SAFETY: `Sketch::stretch` and `Self::NONE` leave at least `MOST_QUAD_BYTES` of `bytes` after each start.
        PackedQuad(unsafe { &*self.bytes.as_ptr().add(self.starts[place % STRETCH] as usize).cast() })
    }
}
