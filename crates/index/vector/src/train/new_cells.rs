//! Cells that are added to a trained codebook.

use rand::{Rng, rngs::StdRng};

use super::{Sample, Stop, mean};
use crate::{
    Codebook, Directive,
    cells::{Centroids, MOST_CELLS},
    kernel::BLOCK_CELLS,
    quantize::narrowed,
};

/// A cell is crowded if it has this many of the newest rows,
const LEAST_CROWD_ROWS: usize = 32;
/// and this many times an average cell's.
const CROWD_TIMES_AVERAGE: usize = 8;
/// A crowd's rows must lie within this part of their old distance from their new cell.
const CROWD_GAIN: f32 = 0.3;

pub(super) struct NewCells<'a> {
    codebook: &'a Codebook,
    centroids: Vec<u8>,
    lengths: Vec<f32>,
}

impl<'a> NewCells<'a> {
    pub fn new(codebook: &'a Codebook) -> Self {
        Self { codebook, centroids: Vec::new(), lengths: Vec::new() }
    }

    /// How many more the codebook can take.
    pub fn room(&self) -> usize {
        let can_amend = self.codebook.generation().amended().is_some();
        usize::from(can_amend) * (MOST_CELLS - self.codebook.cells() - self.lengths.len())
    }

    /// Adds a cell for some of these rows, if at least so many gain by it, and raises their `fits`. A row gains if, without its own
    /// part in the centroid, its distance is `gain` times as great as now, or less.
    pub fn consider(
        &mut self,
        sample: &Sample,
        rows: &[usize],
        fits: &mut [f32],
        (gain, least): (f32, usize),
    ) {
        let all = sample.sum_of_directions(rows);
        let gains = |&row: &usize| 1.0 - fit_without(sample, row, &all) < gain * (1.0 - fits[row]) - 1e-4;
        let gaining: Vec<usize> = rows.iter().copied().filter(gains).collect();
        if gaining.len() < least || self.room() == 0 {
            return;
        }
        let sum = sample.sum_of_directions(&gaining);
        let own_fits: Vec<f32> = gaining.iter().map(|&row| fit_without(sample, row, &sum)).collect();
        gaining.iter().zip(&own_fits).for_each(|(&row, &fit)| fits[row] = fits[row].max(fit));
        let length = mean(gaining.iter().map(|&row| sample.length(row)));
        self.centroids.extend(narrowed(&sum).0.map(|value| value as u8));
        self.lengths.push(length * mean(own_fits.into_iter()).max(self.codebook.fit()));
    }

    /// Adds a cell for each crowd of near-duplicates among the newest rows. They would otherwise all share the cells of
    /// other rows, and a search that missed those would lose its whole list.
    pub fn consider_crowds(&mut self, newest: &Sample, stop: Stop<'_>) -> Option<()> {
        let least = LEAST_CROWD_ROWS.max(CROWD_TIMES_AVERAGE * newest.len() / self.codebook.cells());
        let crowds = |sample: &Sample| sample.members().into_iter().filter(move |rows| rows.len() >= least);
        // Cells may have been added since these rows were filed, so they are filed again.
        let mut crowded = Sample::new(newest.dims);
        crowded.extend(newest, crowds(newest).flatten());
        crowded.assign(self.codebook.centroids(), stop)?;
        let mut fits = crowded.fits(self.codebook.centroids());
        // Rows that fit this well are found where they are.
        let well = 1.0 - CROWD_GAIN * (1.0 - self.codebook.fit());
        for mut rows in crowds(&crowded) {
            rows.retain(|&row| fits[row] < well);
            self.consider(&crowded, &rows, &mut fits, (CROWD_GAIN, least));
        }
        Some(())
    }

    /// Nothing, if there are none.
    pub fn directive(mut self, random: &mut StdRng) -> Option<Directive> {
        // Cells come in blocks. A row goes to the first of equal cells, so copies stay empty.
        while !self.lengths.len().is_multiple_of(BLOCK_CELLS) {
            let (centroid, scale) =
                self.codebook.centre(random.random_range(0..self.codebook.cells()) as u16);
            self.centroids.extend_from_slice(centroid);
            self.lengths.push(Centroids::length(centroid) * scale);
        }
        let (generation, lengths) = (self.codebook.generation(), self.lengths);
        (!lengths.is_empty()).then(|| Directive::AddCells {
            generation,
            centroids: self.centroids.into(),
            lengths,
        })
    }
}

/// The cosine between a row and a sum of directions, once its own is taken out of that.
fn fit_without(sample: &Sample, row: usize, sum: &[f32]) -> f32 {
    let others = sample.direction(row).zip(sum).map(|(own, all)| (own, all - own));
    let (dot, squares) = others.fold((0.0, 0.0), |(dot, squares), (a, b)| (dot + a * b, squares + b * b));
    dot / f32::sqrt(squares).max(1e-3)
}
