//! The trainer's copy of some of a partition's rows.

use tidemark_core::SlotRange;

use super::{Stop, mean};
use crate::{
    Assignment, Codebook, Codebooks, Crew, DenseSegment,
    cells::Centroids,
    dense::{Row, row_width},
};

/// Rows given their cells between two checks for a stop: some milliseconds.
const ASSIGN_ROWS: usize = 2048;

/// One partition of the dense index, at its newest commit. Ids are hashed, so it is a fair sample of all.
pub trait Corpus {
    fn assignment(&self) -> (Assignment, Codebooks);

    fn documents(&self) -> u64;

    fn slots(&self) -> SlotRange;

    /// Whether so many writes wait to be applied that a directive would take long to come into effect.
    fn is_behind(&self) -> bool;

    /// Adds about this many live rows, evenly spread.
    fn sample(&self, rows: usize, into: &mut Sample);

    /// Adds about this many of the live rows that were born last.
    fn newest(&self, rows: usize, into: &mut Sample);

    /// Adds those of the [`Self::newest`] rows that a writer put, and not those that were moved or settled.
    fn newly_written(&self, rows: usize, into: &mut Sample);

    /// Adds up to about this many live strays, evenly spread. Returns how many there are in all.
    fn strays(&self, rows: usize, into: &mut Sample) -> usize;

    /// Shows every live row, a few thousand at a time, for as long as `visit` returns true.
    fn visit(&self, visit: &mut dyn FnMut(&DenseSegment, &[u32]) -> bool);
}

/// Whether a row is among the three quarters that may train a codebook. The rest stand for other partitions' rows, which
/// training never sees and which fit less well. A hash of the row decides, so later audits can tell the two kinds apart.
pub(super) fn may_train(coarse: &[u8]) -> bool {
    let mix = |hash: u64, &bytes| (hash ^ u64::from_le_bytes(bytes)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    coarse.as_chunks().0.iter().fold(0, |hash, bytes| mix(hash ^ hash >> 32, bytes)) >> 62 != 3
}

/// Rows in their coarse plane alone, which is all that choosing a cell looks at.
#[derive(Clone, Debug, PartialEq)]
pub struct Sample {
    pub(super) dims: usize,
    pub(super) plane: Vec<u8>,
    pub(super) scales: Vec<f32>,
    pub(super) cells: Vec<u16>,
}

impl Sample {
    pub fn new(dims: usize) -> Self {
        Self { dims, plane: Vec::new(), scales: Vec::new(), cells: Vec::new() }
    }

    pub fn push(&mut self, segment: &DenseSegment, row: u32) {
        let stored @ Row { header, coarse, .. } = segment.row(row);
        assert_eq!(coarse.len(), self.width(), "a cluster's vectors have one number of dimensions");
        self.plane.extend_from_slice(coarse);
        self.scales.push(stored.coarse_scale());
        self.cells.push(header.places[0].cell());
    }

    pub(super) fn push_blank(&mut self) {
        self.plane.resize(self.plane.len() + self.width(), 0);
        self.scales.push(0.0);
        self.cells.push(0);
    }

    pub fn len(&self) -> usize {
        self.scales.len()
    }

    pub fn is_empty(&self) -> bool {
        self.scales.is_empty()
    }

    pub(super) fn width(&self) -> usize {
        row_width(self.dims)
    }

    pub(super) fn row(&self, row: usize) -> &[u8] {
        &self.plane[row * self.width()..][..self.width()]
    }

    pub(super) fn length(&self, row: usize) -> f32 {
        Centroids::length(self.row(row)) * self.scales[row]
    }

    /// Whether the row is all zeros, and so has no direction.
    pub(super) fn is_blank(&self, row: usize) -> bool {
        self.row(row).iter().all(|&value| value == 0)
    }

    pub(super) fn real_rows(&self) -> impl Iterator<Item = usize> {
        (0..self.len()).filter(|&row| !self.is_blank(row))
    }

    /// The rows that are not too long for their cells, and their share of all. They must be filed under this codebook.
    pub(super) fn without_long(&self, codebook: &Codebook) -> (Self, f64) {
        let mut rest = Self::new(self.dims);
        rest.extend(
            self,
            (0..self.len()).filter(|&row| !codebook.is_too_long(self.length(row), self.cells[row])),
        );
        let share = if self.is_empty() { 1.0 } else { rest.len() as f64 / self.len() as f64 };
        (rest, share)
    }

    /// A row at unit length, or zeros.
    pub(super) fn direction(&self, row: usize) -> impl Iterator<Item = f32> {
        Centroids::direction(self.row(row))
    }

    pub(super) fn sum_of_directions(&self, rows: &[usize]) -> Vec<f32> {
        let mut sum = vec![0.0; self.width()];
        for &row in rows {
            sum.iter_mut().zip(self.direction(row)).for_each(|(sum, value)| *sum += value);
        }
        sum
    }

    pub(super) fn extend(&mut self, other: &Self, rows: impl IntoIterator<Item = usize>) {
        for row in rows {
            self.plane.extend_from_slice(other.row(row));
            self.scales.push(other.scales[row]);
            self.cells.push(other.cells[row]);
        }
    }

    /// The rows that may train a codebook, and the rest. If all fall on one side, as copies of one row do, both get
    /// them all.
    pub(super) fn split(self) -> (Self, Self) {
        let (training, unseen): (Vec<usize>, Vec<usize>) =
            (0..self.len()).partition(|&row| may_train(self.row(row)));
        if training.is_empty() || unseen.is_empty() {
            return (self.clone(), self);
        }
        let side = |rows| {
            let mut side = Self::new(self.dims);
            side.extend(&self, rows);
            side
        };
        (side(training), side(unseen))
    }

    /// Files the rows under other centroids.
    pub(super) fn assign(&mut self, centroids: &Centroids, stop: Stop<'_>) -> Option<()> {
        self.assign_on(Crew::ALONE, centroids, stop)
    }

    pub(super) fn assign_on(&mut self, crew: Crew, centroids: &Centroids, stop: Stop<'_>) -> Option<()> {
        self.cells = self.map_on(crew, |rows| centroids.nearest(rows), stop)?;
        Some(())
    }

    /// What `work` makes of each row. It is given some rows at a time.
    pub(super) fn map_on<T: Copy + Default + Send>(
        &self,
        crew: Crew,
        work: impl Fn(&[&[u8]]) -> Vec<T> + Sync,
        stop: Stop<'_>,
    ) -> Option<Vec<T>> {
        let rows: Vec<&[u8]> = self.plane.chunks(self.width()).collect();
        let mut results = vec![T::default(); rows.len()];
        let pieces = rows.chunks(ASSIGN_ROWS).zip(results.chunks_mut(ASSIGN_ROWS));
        crew.share(pieces, |(rows, results)| results.copy_from_slice(&work(rows)), stop)?;
        Some(results)
    }

    /// The rows of each cell that has any.
    pub(super) fn members(&self) -> Vec<Vec<usize>> {
        let mut rows: Vec<usize> = (0..self.len()).collect();
        rows.sort_by_key(|&row| self.cells[row]);
        rows.chunk_by(|&a, &b| self.cells[a] == self.cells[b]).map(<[_]>::to_vec).collect()
    }

    /// The cosine between each row and its centroid.
    pub(super) fn fits(&self, centroids: &Centroids) -> Vec<f32> {
        self.cells.iter().enumerate().map(|(row, &cell)| centroids.cosine(self.row(row), cell)).collect()
    }

    /// Whether the rows lie more than `factor` times as far from their centroids as the trained ones did.
    pub(super) fn has_drifted(&self, codebook: &Codebook, factor: f32) -> bool {
        let distance = mean(self.fits(codebook.centroids()).into_iter().map(|fit| 1.0 - fit));
        distance > factor * (1.0 - codebook.fit()) + 1e-4
    }
}
