//! Int8 centroids, interleaved for the kernels, and the choice of a row's cell.

use zerocopy::IntoBytes;

use crate::{
    entries,
    kernel::{BLOCK_CELLS, CellQuads, Kernel, RowBatch},
};

/// Rows that share each load of a centroid.
const BATCH_ROWS: usize = 8;
/// Cells scored at a time, so that a batch's scores stay in the nearest cache.
const CHUNK_CELLS: usize = 512;

pub(crate) struct Centroids {
    width: usize,
    rows: Vec<u8>,
    quads: Vec<CellQuads>,
    /// One over each centroid's length, so that rows are filed by direction alone.
    unit_scales: Vec<f32>,
}

impl Centroids {
    /// Takes a whole number of blocks of centroids, each `width` bytes.
    pub fn new(rows: &[u8], width: usize) -> Self {
        let mut quads = vec![CellQuads::default(); rows.len() / size_of::<CellQuads>()];
        for (cell, row) in rows.chunks(width).enumerate() {
            for (step, &quad) in entries::<[i8; 4]>(row).iter().enumerate() {
                quads[cell / BLOCK_CELLS * (width / 4) + step].0[cell % BLOCK_CELLS] = quad;
            }
        }
        let unit_scales = rows.chunks(width).map(|row| 1.0 / Self::length(row).max(1.0)).collect();
        Self { width, rows: rows.to_vec(), quads, unit_scales }
    }

    /// The length of an int8 row.
    pub fn length(row: &[u8]) -> f32 {
        (dot(row, row) as f32).sqrt()
    }

    /// An int8 row at unit length, or zeros.
    pub fn direction(row: &[u8]) -> impl Iterator<Item = f32> {
        let inverse = 1.0 / Self::length(row).max(1.0);
        row.iter().map(move |&value| f32::from(value as i8) * inverse)
    }

    pub fn cells(&self) -> usize {
        self.unit_scales.len()
    }

    pub fn row(&self, cell: u16) -> &[u8] {
        &self.rows[usize::from(cell) * self.width..][..self.width]
    }

    pub fn rows(&self) -> &[u8] {
        &self.rows
    }

    pub fn unit_scales(&self) -> &[f32] {
        &self.unit_scales
    }

    /// A row's dot product with each centroid, times that cell's entry in `scales`.
    pub fn scores(&self, row: &[i8], scales: &[f32]) -> Vec<f32> {
        let mut scores = vec![0.0; self.cells()];
        Kernel::best().cell_scores(&RowBatch::new([row.as_bytes()]), &self.quads, scales, &mut scores);
        scores
    }

    /// Passes on each row's place, and its dot product with each centroid's direction. `take` is compiled for the
    /// processor if it is marked `#[inline(always)]`.
    #[inline(always)]
    pub fn for_each_scores(&self, rows: &[&[u8]], mut take: impl FnMut(usize, &[f32])) {
        let (kernel, mut scores) = (Kernel::best(), vec![0.0; BATCH_ROWS * self.cells()]);
        for (first, rows) in (0..).step_by(BATCH_ROWS).zip(rows.chunks(BATCH_ROWS)) {
            let batch: [_; BATCH_ROWS] = std::array::from_fn(|place| rows[place % rows.len()]);
            kernel.cell_scores(&RowBatch::new(batch), &self.quads, &self.unit_scales, &mut scores);
            kernel.run(
                #[inline(always)]
                || {
                    for (place, scores) in scores.chunks(self.cells()).take(rows.len()).enumerate() {
                        take(first + place, scores);
                    }
                },
            );
        }
    }

    /// The cosine between a row and one centroid.
    pub fn cosine(&self, row: &[u8], cell: u16) -> f32 {
        dot(self.row(cell), row) as f32 * self.unit_scales[usize::from(cell)] / Self::length(row).max(1.0)
    }

    /// The cell of each row: that of the centroid closest in direction, and the lowest if several are.
    pub fn nearest(&self, rows: &[&[u8]]) -> Vec<u16> {
        let (batches, rest) = rows.as_chunks::<BATCH_ROWS>();
        let mut scores = vec![0.0; BATCH_ROWS * CHUNK_CELLS];
        let mut cells: Vec<u16> =
            batches.iter().flat_map(|&batch| self.nearest_batch(batch, &mut scores)).collect();
        cells.extend(rest.iter().flat_map(|&row| self.nearest_batch([row], &mut scores)));
        cells
    }

    fn nearest_batch<const N: usize>(&self, rows: [&[u8]; N], scores: &mut [f32]) -> [u16; N] {
        let (kernel, rows) = (Kernel::best(), RowBatch::new(rows));
        let mut best = [(f32::NEG_INFINITY, 0); N];
        let chunks = self
            .quads
            .chunks(CHUNK_CELLS / BLOCK_CELLS * self.width / 4)
            .zip(self.unit_scales.chunks(CHUNK_CELLS));
        for (chunk, (quads, scales)) in chunks.enumerate() {
            let scores = &mut scores[..N * scales.len()];
            kernel.cell_scores(&rows, quads, scales, scores);
            for (best, scores) in best.iter_mut().zip(scores.chunks(scales.len())) {
                let highest = kernel.run(
                    #[inline(always)]
                    || highest(scores),
                );
                if highest > best.0 {
                    let place = scores.iter().position(|&score| score == highest).expect("it is one of them");
                    *best = (highest, (chunk * CHUNK_CELLS + place) as u16);
                }
            }
        }
        best.map(|(_, cell)| cell)
    }
}

fn dot(a: &[u8], b: &[u8]) -> i32 {
    a.iter().zip(b).map(|(&a, &b)| i32::from(a as i8) * i32::from(b as i8)).sum()
}

#[inline(always)]
fn highest(scores: &[f32]) -> f32 {
    // Floats order as these integers do, and the compiler can take a maximum of integers in any order.
    let flip = |bits: i32| bits ^ ((bits >> 31) & i32::MAX);
    let highest = scores.iter().fold(i32::MIN, |highest, score| highest.max(flip(score.to_bits() as i32)));
    f32::from_bits(flip(highest) as u32)
}
