//! Int8 centroids, interleaved for the kernels, and the choice of a row's cells.

use zerocopy::IntoBytes;

use crate::{
    entries,
    kernel::{BLOCK_CELLS, CellQuads, Kernel, RowBatch, prefetch},
};

/// Rows that share each load of a centroid.
const BATCH_ROWS: usize = 8;
/// The cells are searched in this many parts, each of which puts sixteen forward for a row's second cell.
const PARTS: usize = 4;
/// So much of each candidate is asked for before any is compared. The processor follows on by itself.
const PREFETCHED_BYTES: usize = 64;
/// How much a second cell is marked down for missing the row in the same direction as the first. Any weight from 1 to 2
/// does about as well, and 0 has searches read a third more.
const OVERLAP_WEIGHT: f32 = 1.5;

/// A cell, and a row's dot product with its direction.
type Candidate = (f32, u16);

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

    /// Their mean at unit length, or zeros.
    pub fn common_direction(&self) -> Vec<f64> {
        let mut sums = vec![0_i32; self.width];
        for row in self.rows.chunks(self.width) {
            sums.iter_mut().zip(row).for_each(|(sum, &value)| *sum += i32::from(value as i8));
        }
        let length = (sums.iter().map(|&sum| i64::from(sum).pow(2)).sum::<i64>() as f64).sqrt().max(1.0);
        sums.into_iter().map(|sum| f64::from(sum) / length).collect()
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
        self.choose(rows, |_, candidates| best(candidates).1)
    }

    /// Each row's nearest cell, and a second one if its cosine with that is below `second_below`.
    ///
    /// A query misses the first cell when it points along the row's difference from that centroid. So the second is a
    /// near cell that is off in another direction, as Sun and others propose (SOAR, 2023).
    pub fn nearest_two(&self, rows: &[&[u8]], second_below: f32) -> Vec<(u16, Option<u16>)> {
        self.choose(rows, |row, candidates| {
            Kernel::best().run(
                #[inline(always)]
                || {
                    let (inverse, (score, first)) = (1.0 / Self::length(row).max(1.0), best(candidates));
                    let fit = score * inverse;
                    let candidates = if fit < second_below { candidates } else { &[] };
                    for &(_, cell) in candidates {
                        prefetch(&self.row(cell)[..self.width.min(PREFETCHED_BYTES)]);
                    }
                    let (mut most, mut second) = (f32::NEG_INFINITY, None);
                    for &(score, cell) in candidates {
                        let own_fit = score * inverse;
                        if cell == first || own_fit <= most {
                            continue;
                        }
                        let [a, b] = [first, cell].map(|cell| self.unit_scales[usize::from(cell)]);
                        // The dot product of the row's two differences. The first has a squared length of 2 - 2 * fit.
                        let overlap =
                            1.0 - fit - own_fit + dot(self.row(first), self.row(cell)) as f32 * a * b;
                        let worth =
                            own_fit - OVERLAP_WEIGHT / 4.0 * overlap * overlap / (1.0 - fit).max(1e-4);
                        if worth > most {
                            (most, second) = (worth, Some(cell));
                        }
                    }
                    (first, second)
                },
            )
        })
    }

    /// Gives `pick` each row with some of its nearest cells, among which is the nearest of all.
    fn choose<T>(&self, rows: &[&[u8]], pick: impl Fn(&[u8], &[Candidate]) -> T) -> Vec<T> {
        let (mut picked, mut candidates) =
            (Vec::with_capacity(rows.len()), <[Vec<_>; BATCH_ROWS]>::default());
        for rows in rows.chunks(BATCH_ROWS) {
            match *rows {
                [row] => self.candidates([row], &mut candidates),
                _ => self.candidates::<BATCH_ROWS>(
                    std::array::from_fn(|at| rows[at % rows.len()]),
                    &mut candidates,
                ),
            }
            picked.extend(rows.iter().zip(&candidates).map(|(row, candidates)| pick(row, candidates)));
        }
        picked
    }

    fn candidates<const N: usize>(&self, rows: [&[u8]; N], candidates: &mut [Vec<Candidate>]) {
        let (rows, blocks) = (RowBatch::new(rows), (self.cells() / BLOCK_CELLS).div_ceil(PARTS));
        let parts =
            self.quads.chunks(blocks * self.width / 4).zip(self.unit_scales.chunks(blocks * BLOCK_CELLS));
        candidates.iter_mut().for_each(Vec::clear);
        for (first, (quads, scales)) in (0..).step_by(blocks).zip(parts) {
            for (own, bests) in candidates.iter_mut().zip(Kernel::best().lane_bests(&rows, quads, scales)) {
                let cell = |lane: usize| ((first + bests.blocks[lane] as usize) * BLOCK_CELLS + lane) as u16;
                own.extend((0..BLOCK_CELLS).map(|lane| (bests.scores[lane], cell(lane))));
            }
        }
    }
}

/// The highest, and the lowest cell if several are.
#[inline(always)]
fn best(candidates: &[Candidate]) -> Candidate {
    let better = |a: Candidate, b: Candidate| if b.0 > a.0 || b.0 == a.0 && b.1 < a.1 { b } else { a };
    candidates.iter().copied().fold((f32::NEG_INFINITY, 0), better)
}

#[inline(always)]
fn dot(a: &[u8], b: &[u8]) -> i32 {
    a.iter().zip(b).map(|(&a, &b)| i32::from(a as i8) * i32::from(b as i8)).sum()
}
