//! A common word's list in the form that a search sweeps: nearly its tf in every row, in a byte for four rows.
//!
//! Rows come in *strips* of 256. Cell `i` of a strip stands for its rows `i`, `i + 64`, `i + 128` and `i + 192`. Its
//! high four bits say which of them have the word, and its low four give the *class* of their greatest tf. Empty
//! cells are left out, so one SIMD step spreads a strip's cells over a register, and any strip is found at once.
//!
//! Sketches are not stored. A segment makes one when it is warmed or a search first asks for the word, and keeps it.

use std::sync::OnceLock;

use super::Postings;
use crate::{
    encoding::{ones, prefetch},
    segment::{Lengths, WordHash, ZONES_AT_ONCE},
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

#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
struct Head {
    /// A bit for each cell that is kept.
    kept: u64,
    start: u16,
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Line([u8; 64]);

/// Every array goes on for a [`STRETCH`] past the last strip.
pub(crate) struct Sketch {
    heads: Box<[Head]>,
    /// Where each group's cells start.
    groups: Box<[u32]>,
    /// The greatest class in each strip.
    peaks: Box<[u8]>,
    /// Has a line for each strip of a [`QUAD`] from every head's start.
    cells: Box<[Line]>,
    cells_per_strip: usize,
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
    heads: &'a [Head; STRETCH],
    /// From the start of the first head's group.
    cells: &'a [u8],
    /// How many heads and cells on it prefetches.
    ahead: [usize; 2],
}

impl Sketch {
    /// Whether a list is long enough to be swept as a sketch. Every list with a bitmap is.
    #[inline]
    pub fn suits(list: &Postings<'_>, rows: u32) -> bool {
        list.count() >= FEWEST_POSTINGS.max(rows as usize / SKETCHED_ONE_IN)
    }

    pub fn new(list: &Postings<'_>, rows: u32) -> Self {
        let strips = rows.div_ceil(STRIP_ROWS) as usize + STRETCH;
        let is_full = list.count() * FULL_ONE_IN >= rows as usize;
        let (mut heads, mut peaks) = (vec![Head::default(); strips], vec![0; strips]);
        let mut groups = Vec::with_capacity(strips.div_ceil(GROUP));
        let mut cells = Vec::with_capacity(if is_full { 64 * strips } else { list.count() + 64 });
        let mut end_strip = |strip: usize, own: &mut [u8; 64], kept: u64, peak: u8| {
            if strip.is_multiple_of(GROUP) {
                groups.push(cells.len() as u32);
            }
            let start = (cells.len() as u32 - groups[strip / GROUP]) as u16;
            let is_whole = is_full && strip < strips - STRETCH;
            (heads[strip], peaks[strip]) =
                (Head { kept: if is_whole { u64::MAX } else { kept }, start }, peak);
            if is_whole {
                cells.extend_from_slice(own);
            } else {
                cells.extend(ones(kept).map(|cell| own[cell as usize % 64]));
            }
            *own = [0; 64];
        };
        let (mut strip, mut own, mut kept, mut peak) = (0, [0; 64], 0, 0);
        list.for_each(|posting, row| {
            while strip < (row / STRIP_ROWS) as usize {
                end_strip(strip, &mut own, kept, peak);
                (strip, kept, peak) = (strip + 1, 0, 0);
            }
            let (cell, class) = (&mut own[row as usize % 64], CLASSES[usize::from(list.small_tfs[posting])]);
            *cell = *cell & 0xf0 | 0x10 << (row / 64 % 4) | class.max(*cell & 0xf);
            (kept, peak) = (kept | 1 << (row % 64), peak.max(class));
        });
        for strip in strip..strips {
            end_strip(strip, &mut own, std::mem::take(&mut kept), std::mem::take(&mut peak));
        }
        let cells_per_strip = cells.len().div_ceil(strips - STRETCH);
        cells.resize(cells.len().next_multiple_of(64) + 64 * QUAD, 0);
        let cells = cells.as_chunks().0.iter().copied().map(Line).collect();
        Self {
            heads: heads.into(),
            groups: groups.into(),
            peaks: peaks.into(),
            cells,
            cells_per_strip,
            is_full,
        }
    }

    #[inline(always)]
    fn cells(&self) -> &[u8] {
        // SAFETY: a line is 64 bytes with no padding.
        unsafe { std::slice::from_raw_parts(self.cells.as_ptr().cast(), size_of_val(&*self.cells)) }
    }

    /// The greatest class in each strip from `first` on.
    #[inline(always)]
    pub fn peaks(&self, first: usize) -> &[u8; STRETCH] {
        prefetch(&self.peaks, first + ZONES_AT_ONCE * STRETCH);
        self.peaks[first..].first_chunk().expect("the peaks are padded")
    }

    /// The strips from `first` to the end of its zone. Reading one starts loading the one that is `ahead` further on.
    #[inline(always)]
    pub fn stretch(&self, first: usize, ahead: usize) -> Stretch<'_> {
        if self.is_full {
            return Stretch::Full(FullStretch { lines: &self.cells[first..], ahead });
        }
        let heads = self.heads[first..].first_chunk().expect("the heads are padded");
        let cells = &self.cells()[self.groups[first / GROUP] as usize..];
        Stretch::Packed(PackedStretch {
            heads,
            cells,
            ahead: [ahead + QUAD, ahead * self.cells_per_strip + 128],
        })
    }

    #[inline(always)]
    pub fn strip(&self, strip: usize) -> Strip<'_> {
        if self.is_full {
            return Strip { kept: u64::MAX, cells: &self.cells[strip].0 };
        }
        let Head { kept, start } = self.heads[strip];
        let start = self.groups[strip / GROUP] as usize + usize::from(start);
        Strip { kept, cells: self.cells()[start..].first_chunk().expect("the cells are padded") }
    }

    /// Starts loading what a search of the segment reads first.
    pub fn prefetch_start(&self) {
        (0..self.peaks.len().min(ZONES_AT_ONCE * STRETCH))
            .step_by(64)
            .for_each(|at| prefetch(&self.peaks, at));
        prefetch(&self.groups, 0);
    }

    /// Starts loading the strips that a sweep from `first` on reads before any that it has asked for itself.
    #[inline(always)]
    pub fn prefetch_sweep(&self, first: usize, ahead: usize) {
        let strips = (ahead + QUAD).min(self.heads.len() - STRETCH - first);
        let mut start = 64 * first;
        if !self.is_full {
            (first..first + strips + 5).step_by(6).for_each(|strip| prefetch(&self.heads, strip));
            start = if first == 0 {
                0
            } else {
                self.groups[first / GROUP] as usize + usize::from(self.heads[first].start)
            };
        }
        (start / 64..(start + strips * self.cells_per_strip) / 64 + 2)
            .for_each(|line| prefetch(&self.cells, line));
    }

    /// The first of two steps that let the cache misses of many strips overlap.
    #[inline(always)]
    pub fn prefetch_head(&self, strip: usize) {
        if self.is_full { prefetch(&self.cells, strip) } else { prefetch(&self.heads, strip) }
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
        [&lines[0].0, &lines[1].0, &lines[2].0, &lines[3].0]
    }
}

impl<'a> PackedStretch<'a> {
    #[inline(always)]
    pub fn quad(&self, quad: usize) -> [Strip<'a>; QUAD] {
        let heads: &[Head; QUAD] = &self.heads.as_chunks().0[quad % (STRETCH / QUAD)];
        let strip = |Head { kept, start }| {
            // SAFETY: the cells go on for 64 bytes from each head's start in its own group, which is this or a later one.
            Strip { kept, cells: unsafe { &*self.cells.as_ptr().add(usize::from(start)).cast() } }
        };
        let strips = [strip(heads[0]), strip(heads[1]), strip(heads[2]), strip(heads[3])];
        tidemark_segment::prefetch(heads.as_ptr().wrapping_add(self.ahead[0]));
        tidemark_segment::prefetch(strips[0].cells.as_ptr().wrapping_add(self.ahead[1]));
        tidemark_segment::prefetch(strips[2].cells.as_ptr().wrapping_add(self.ahead[1]));
        strips
    }
}

/// A segment's sketches: a hash table that only grows, so that searches read it without a lock.
pub(crate) struct Sketches(Box<[Link]>);

type Link = OnceLock<Box<Kept>>;

struct Kept {
    /// The address of the list, which is its own for as long as the segment is open.
    list: usize,
    next: Link,
    sketch: Sketch,
}

impl Sketches {
    pub fn new(lengths: &Lengths) -> Self {
        let most = lengths.total() as usize / FEWEST_POSTINGS.max(lengths.rows() as usize / SKETCHED_ONE_IN);
        // Most postings belong to far longer lists than the shortest that has a sketch.
        Self((0..most / 4 + 1).map(|_| Link::new()).collect())
    }

    fn first(&self, hash: WordHash) -> &Link {
        &self.0[hash.first_slot(self.0.len())]
    }

    /// The first of two steps that let the cache misses of many look-ups overlap.
    pub fn prefetch_link(&self, hash: WordHash) {
        tidemark_segment::prefetch(self.first(hash));
    }

    pub fn prefetch_sketch(&self, hash: WordHash) {
        if let Some(kept) = self.first(hash).get() {
            let start = std::ptr::from_ref(&**kept).cast::<u8>();
            tidemark_segment::prefetch(start);
            tidemark_segment::prefetch(start.wrapping_add(size_of::<Kept>() - 1));
        }
    }

    /// The sketch of one of the segment's own lists, which `make` makes the first time.
    pub fn get(&self, hash: WordHash, list: &Postings<'_>, make: impl Fn() -> Sketch) -> &Sketch {
        let (address, mut link) = (list.small_tfs.as_ptr().addr(), self.first(hash));
        loop {
            let kept = link.get_or_init(|| {
                let sketch = make();
                Box::new(Kept { list: address, next: Link::new(), sketch })
            });
            if kept.list == address {
                return &kept.sketch;
            }
            link = &kept.next;
        }
    }
}
