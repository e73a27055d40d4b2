//! The policy that keeps strays few: it adds cells where they gather, and settles the rest in the nearest.
//!
//! It works apart from the [`super::Trainer`], so that a long training never holds it up.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{Corpus, DOUBTED_SHARE, DRIFT, MOVE_BYTES, Sample, Stop, k_means, mean, quantile};
use crate::{
    Assignment, Codebook, Directive,
    cells::{Centroids, MOST_CELLS},
    dense::{Leaders, row_width},
    kernel::BLOCK_CELLS,
    quantize::narrowed,
};

/// Every search scans the strays. There may be this many, or one row in this many if that is more.
const CALM_STRAYS: (usize, usize) = (4096, 2500);
/// While new rows are unlike the centroids, there may be more. Scanning them costs far less than finding them in cells
/// that fit them badly, and the more there are, the better the cells that they make.
const DRIFTING_STRAYS: (usize, usize) = (65_536, 50);
const NEWEST_ROWS: usize = 1024;
/// Bounds the rows that new cells are trained on, and so the time that it takes: a few seconds.
const SAMPLE_BYTES: usize = 12 << 20;
const ROWS_A_CELL: usize = 16;
/// A row gains by a new cell if, without its own part in the centroid, it lies this much nearer than to the old.
const GAIN: f32 = 0.8;
/// A cell is added if this many rows gain by it, as fewer would be chance. They must also be one in so many of a
/// partition's share of the candidates: every put and search pays for a cell, and fewer could not spoil a list.
const LEAST_GAINING: (usize, usize) = (4, 6);

pub struct Settler {
    dims: usize,
    random: StdRng,
    planned: VecDeque<Directive>,
}

impl Settler {
    pub fn new(dims: usize, seed: u64) -> Self {
        Self { dims, random: StdRng::seed_from_u64(seed), planned: VecDeque::new() }
    }

    /// Does the work that is due. Commit the directive, if there is one, and step again once it is applied.
    /// Otherwise wait a second or so.
    pub fn step(&mut self, corpus: &dyn Corpus, stop: &dyn Fn() -> bool) -> Option<Directive> {
        if self.planned.is_empty() {
            self.plan(corpus, stop)?;
        }
        self.planned.pop_front()
    }

    fn plan(&mut self, corpus: &dyn Corpus, stop: Stop<'_>) -> Option<()> {
        let ((assignment, codebooks), documents) = (corpus.assignment(), corpus.documents() as usize);
        let (generation, width) = (assignment.newest(), row_width(self.dims));
        let codebook = codebooks.get(&generation)?;
        let rules = codebook.rules()?;
        // A move makes strays of a small subject's rows one by one. They can make a cell only once all have moved.
        let moving = assignment.moved().map_or(0, |_| (1.25 * DOUBTED_SHARE * documents as f64) as usize);
        let limit = |(least, one_in): (usize, usize)| least.max(documents / one_in) + moving;
        let count = corpus.strays(0, &mut Sample::new(self.dims));
        if count <= limit(CALM_STRAYS) {
            return None;
        }
        let mut newest = Sample::new(self.dims);
        corpus.newest(NEWEST_ROWS, &mut newest);
        newest.assign(codebook.centroids(), stop)?;
        let most = limit(if newest.has_drifted(codebook, DRIFT) { DRIFTING_STRAYS } else { CALM_STRAYS });
        if count <= most {
            return None;
        }

        let mut strays = Sample::new(self.dims);
        corpus.strays(SAMPLE_BYTES / width, &mut strays);
        strays.assign(codebook.centroids(), stop)?;
        let mut fits = strays.fits(codebook.centroids());
        let least_gaining = LEAST_GAINING.0.max(Leaders::promised(corpus.slots()).0 / LEAST_GAINING.1);
        let (centroids, lengths) = self.new_cells(codebook, (&mut strays, &mut fits), least_gaining, stop)?;
        if !lengths.is_empty() {
            self.planned.push_back(Directive::AddCells { generation, centroids: centroids.into(), lengths });
        }
        // Those that fit worst stay. Rows on a subject that comes slowly can thus gather until they make a cell.
        let least_fit = quantile(&mut fits, most as f64 / 2.0 / count as f64).min(rules.least_fit);
        let all = usize::from(Assignment::SHARES);
        // Settling goes on all the time, so its steps are shorter than those of a move.
        let step = (MOVE_BYTES / 4 / width * all / count).max(1);
        self.planned.extend((0..all).step_by(step).map(|first| Directive::Settle {
            generation,
            shares: first as u16..all.min(first + step) as u16,
            least_fit,
        }));
        Some(())
    }

    /// The centroids and lengths of the cells worth adding. Raises the `fits` of the rows that gain by them.
    fn new_cells(
        &mut self,
        codebook: &Codebook,
        (strays, fits): (&mut Sample, &mut [f32]),
        least_gaining: usize,
        stop: Stop<'_>,
    ) -> Option<(Vec<u8>, Vec<f32>)> {
        let (mut centroids, mut lengths) = (Vec::new(), Vec::new());
        let tried =
            (strays.len() / ROWS_A_CELL).min(MOST_CELLS - codebook.cells()) / BLOCK_CELLS * BLOCK_CELLS;
        if tried == 0 || codebook.generation().amended().is_none() {
            return Some((centroids, lengths));
        }
        k_means::centroids(strays, tried, k_means::THOROUGH, &mut self.random, stop)?;
        let mut members = vec![Vec::new(); tried];
        strays.cells.iter().enumerate().for_each(|(row, &cell)| members[usize::from(cell)].push(row));
        for rows in members {
            let all = strays.sum_of_directions(&rows);
            let gains = |&row: &usize| 1.0 - fit_without(strays, row, &all) < GAIN * (1.0 - fits[row]) - 1e-4;
            let gaining: Vec<usize> = rows.into_iter().filter(gains).collect();
            if gaining.len() < least_gaining {
                continue;
            }
            let sum = strays.sum_of_directions(&gaining);
            let own_fits: Vec<f32> = gaining.iter().map(|&row| fit_without(strays, row, &sum)).collect();
            gaining.iter().zip(&own_fits).for_each(|(&row, &fit)| fits[row] = fits[row].max(fit));
            let length =
                mean(gaining.iter().map(|&row| Centroids::length(strays.row(row)) * strays.scales[row]));
            centroids.extend(narrowed(&sum).0.map(|value| value as u8));
            lengths.push(length * mean(own_fits.into_iter()).max(codebook.fit()));
        }
        // Cells come in blocks. A row goes to the first of equal cells, so copies stay empty.
        while !lengths.len().is_multiple_of(BLOCK_CELLS) {
            let (centroid, scale) = codebook.centre(self.random.random_range(0..codebook.cells()) as u16);
            centroids.extend_from_slice(centroid);
            lengths.push(Centroids::length(centroid) * scale);
        }
        Some((centroids, lengths))
    }
}

/// The cosine between a row and a sum of directions, once its own is taken out of that.
fn fit_without(sample: &Sample, row: usize, sum: &[f32]) -> f32 {
    let others = sample.direction(row).zip(sum).map(|(own, all)| (own, all - own));
    let (dot, squares) = others.fold((0.0, 0.0), |(dot, squares), (a, b)| (dot + a * b, squares + b * b));
    dot / f32::sqrt(squares).max(1e-3)
}
