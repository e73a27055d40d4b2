//! The inner loops, each in plain Rust and in SIMD chosen at run time. All give the same bits.

mod byte_set;
mod cards;
mod columns;
mod nearest;
mod portable;
mod screen;
#[cfg(test)]
mod tests;
pub(crate) mod tokens;
#[cfg(target_arch = "x86_64")]
mod x86;
#[cfg(target_arch = "x86_64")]
mod x86_columns;
#[cfg(target_arch = "x86_64")]
mod x86_screen;

use std::ops::Range;

pub(crate) use byte_set::ByteSet;
pub(crate) use cards::{CARD_DIMS, CARD_GROUP, CardLine, CardWeights, card_codes};
pub(crate) use columns::{
    BLOCK_ENTRIES, BLOCK_GROUPS, ColumnBlock, ColumnQuery, GROUP_ENTRIES, Weighed, column_bytes,
    write_columns,
};
pub(crate) use screen::{BLOCK_ROWS, Block, Blocks, Passed, SketchQuery};

/// Dense rows are padded with zeros to a multiple of this many dimensions.
pub(crate) const ROW_STEP: usize = 16;
/// Centroids are stored in blocks of this many.
pub(crate) const BLOCK_CELLS: usize = 16;
/// Sketches are padded to a multiple of this many dimensions. Byte `n` of each step has the codes of dimensions
/// `n`, `n + 16`, `n + 32` and `n + 48`, from its low bits up.
pub(crate) const SKETCH_DIMS: usize = 64;
const CACHE_LINE: usize = 64;

/// Four dimensions of each of a block's centroids. No value is -128.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct CellQuads(pub [[i8; 4]; BLOCK_CELLS]);

/// `N` int8 rows, interleaved four dimensions at a time.
pub(crate) struct RowBatch<const N: usize> {
    quads: Vec<[[i8; 4]; N]>,
    /// The sum of each row's values.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    sums: [i32; N],
}

impl<const N: usize> RowBatch<N> {
    pub fn new(rows: [&[u8]; N]) -> Self {
        let quads = rows.map(crate::entries::<[i8; 4]>);
        Self {
            quads: (0..quads[0].len()).map(|step| std::array::from_fn(|row| quads[row][step])).collect(),
            sums: rows.map(|row| row.iter().map(|&value| i32::from(value as i8)).sum()),
        }
    }
}

/// An instruction set that this processor is known to have.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kernel(Level);

#[derive(Clone, Copy, Debug)]
enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Vnni,
}

impl Kernel {
    pub fn best() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("popcnt")
            && is_x86_feature_detected!("bmi1")
        {
            let vnni = is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vnni");
            return Self(if vnni { Level::Vnni } else { Level::Avx2 });
        }
        Self(Level::Portable)
    }

    /// Runs plain code, which must be marked `#[inline(always)]`, compiled for this instruction set.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        match self.0 {
            Level::Portable => work(),
            // SAFETY: both levels include AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Vnni => unsafe { x86::run(work) },
        }
    }

    /// Writes the dot products of `query` with the first `dots.len()` of these rows of `plane`, whose rows
    /// are as long as the query. Any further `rows` are those that come next, to be prefetched.
    pub fn row_dots(self, query: &[i16], plane: &[u8], rows: &[u32], dots: &mut [i32]) {
        assert!(query.len().is_multiple_of(ROW_STEP) && dots.len() <= rows.len());
        match self.0 {
            Level::Portable => portable::row_dots(query, plane, rows, dots),
            // SAFETY: both levels include AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 | Level::Vnni => unsafe { x86::row_dots(query, plane, rows, dots) },
        }
    }

    /// Adds each entry whose estimate is over its bar by `least` or more. `planes` has each segment's sketches.
    pub fn screen(
        self,
        query: &SketchQuery,
        least: f32,
        (planes, blocks): (&[&[u8]], &Blocks),
        passed: &mut Vec<Passed>,
    ) {
        match self.0 {
            Level::Portable => portable::screen(query, least, planes, blocks, passed),
            // SAFETY: the processor has AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86_screen::avx2(query, least, planes, blocks, passed) },
            // SAFETY: the processor has AVX-512 with VNNI.
            #[cfg(target_arch = "x86_64")]
            Level::Vnni => unsafe { x86_screen::vnni(query, least, planes, blocks, passed) },
        }
    }

    /// Takes first places and their masks. For each bit `n` that is set, adds `first + n`, or what `list` has there.
    pub fn list_bits(self, pieces: (&[u32], &[u32]), list: Option<&[u32]>, rows: &mut Vec<u32>) {
        match self.0 {
            // SAFETY: the processor has AVX-512.
            #[cfg(target_arch = "x86_64")]
            Level::Vnni => unsafe { x86::list_bits(pieces, list, rows) },
            _ => self.run(
                #[inline(always)]
                || portable::list_bits(pieces, list, rows),
            ),
        }
    }

    /// Writes, for each of `N` rows in turn, its dot product with each centroid times that centroid's scale.
    pub fn cell_scores<const N: usize>(
        self,
        rows: &RowBatch<N>,
        cells: &[CellQuads],
        scales: &[f32],
        out: &mut [f32],
    ) {
        assert_eq!(
            (cells.len() * BLOCK_CELLS, out.len()),
            (scales.len() * rows.quads.len(), scales.len() * N)
        );
        match self.0 {
            Level::Portable => portable::cell_scores(rows, cells, scales, out),
            // SAFETY: the processor has AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::cell_scores(rows, cells, scales, out) },
            // SAFETY: the processor has AVX-512 with VNNI.
            #[cfg(target_arch = "x86_64")]
            Level::Vnni => unsafe { x86::cell_scores_vnni(rows, cells, scales, out) },
        }
    }
}

/// Adds a multiple of sixteen terms in sixteen fixed lanes, which gives the same bits with or without SIMD.
#[inline(always)]
pub(crate) fn sum_in_lanes(values: &[f32], term: impl Fn(f32) -> f32) -> f32 {
    let mut lanes = [0.0; 16];
    for block in values.as_chunks::<16>().0 {
        lanes.iter_mut().zip(block).for_each(|(lane, &value)| *lane += term(value));
    }
    lanes.iter().sum()
}

/// How many rows of this width to ask for ahead of the one being scored: about 4 KiB.
pub(crate) fn rows_ahead(width: usize) -> usize {
    (4096 / width).clamp(4, 128)
}

/// Asks for these bytes to be brought into the cache.
#[inline(always)]
pub(crate) fn prefetch(bytes: &[u8]) {
    let Range { start, end } = bytes.as_ptr_range();
    for line in (start.addr() / CACHE_LINE..end.addr().div_ceil(CACHE_LINE)).map(|line| line * CACHE_LINE) {
        tidemark_segment::prefetch(start.with_addr(line));
    }
}
