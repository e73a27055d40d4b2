//! Spherical k-means: cells of rows that point the same way.

use rand::{Rng, rngs::StdRng};

use super::{Sample, Stop};
use crate::{cells::Centroids, kernel::BLOCK_CELLS, quantize::narrowed};

/// For each round, whether it takes only half of the rows.
pub(super) type Rounds = &'static [bool];
/// For a large sample. Three rounds left searches of real text a sixth more rows to scan, and more gained nothing.
pub(super) const QUICK: Rounds = &[true, true, true, true, false, false];
pub(super) const THOROUGH: Rounds = &[false; 4];
const SEEDING_STAGES: usize = 16;
/// Each seed is the worst served of this many random rows.
const SEED_CHOICES: usize = 3;
/// A cell with fewer rows than this is started again elsewhere, while there are rounds left to settle it.
const LEAST_ROWS: u32 = 3;
const SETTLING_ROUNDS: usize = 2;
/// A new start is the worst served of this many random rows, which steers it to regions without a cell.
const RESTART_CHOICES: usize = 8;

/// Returns `cells` int8 centroids, end to end, and leaves each row in its cell of the last round.
pub(super) fn centroids(
    sample: &mut Sample,
    cells: usize,
    rounds: Rounds,
    random: &mut StdRng,
    stop: Stop<'_>,
) -> Option<Vec<u8>> {
    let width = sample.width();
    let mut rows = seeds(sample, cells, random, stop)?;
    let mut half = Sample::new(sample.dims);
    half.extend(sample, (0..sample.len()).step_by(2));
    for (rounds_left, &is_halved) in (0..rounds.len()).rev().zip(rounds) {
        let sample = if is_halved { &mut half } else { &mut *sample };
        let centroids = Centroids::new(&rows, width);
        sample.assign(&centroids, stop)?;
        let (mut sums, mut counts) = (vec![0.0; cells * width], vec![0; cells]);
        for (row, cell) in sample.cells.iter().map(|&cell| usize::from(cell)).enumerate() {
            sums[cell * width..].iter_mut().zip(sample.direction(row)).for_each(|(sum, value)| *sum += value);
            counts[cell] += 1;
        }
        for ((centroid, sum), count) in rows.chunks_mut(width).zip(sums.chunks(width)).zip(counts) {
            if count < LEAST_ROWS && rounds_left >= SETTLING_ROUNDS {
                let fit = |row: usize| centroids.cosine(sample.row(row), sample.cells[row]);
                let choices = (0..RESTART_CHOICES).map(|_| random.random_range(0..sample.len()));
                centroid.copy_from_slice(sample.row(choices.min_by(|&a, &b| fit(a).total_cmp(&fit(b)))?));
            } else if count > 0 {
                centroid.iter_mut().zip(narrowed(sum).0).for_each(|(out, value)| *out = value as u8);
            }
        }
    }
    Some(rows)
}

/// Picks rows to start from, in stages that each favour rows far from the seeds so far. Picked at random, they
/// would crowd into large clusters and leave small ones scattered over other clusters' cells.
fn seeds(sample: &Sample, cells: usize, random: &mut StdRng, stop: Stop<'_>) -> Option<Vec<u8>> {
    let width = sample.width();
    let stage_cells = cells.div_ceil(SEEDING_STAGES).next_multiple_of(BLOCK_CELLS);
    let mut seeds = Vec::new();
    while seeds.len() < cells * width {
        let count = stage_cells.min(cells - seeds.len() / width);
        let mut choices = Sample::new(sample.dims);
        choices.extend(sample, (0..count * SEED_CHOICES).map(|_| random.random_range(0..sample.len())));
        let mut fits = vec![0.0; choices.len()];
        if !seeds.is_empty() {
            let centroids = Centroids::new(&seeds, width);
            choices.assign(&centroids, stop)?;
            fits = choices.fits(&centroids);
        }
        for first in (0..choices.len()).step_by(SEED_CHOICES) {
            let worst = (first..first + SEED_CHOICES).min_by(|&a, &b| fits[a].total_cmp(&fits[b]))?;
            seeds.extend_from_slice(choices.row(worst));
        }
    }
    Some(seeds)
}

/// The root mean square length of each cell's rows. Scores are dot products, so long rows' cells rank higher.
pub(super) fn lengths(sample: &Sample, cells: usize) -> Vec<f32> {
    let squared =
        |row: usize| (f64::from(Centroids::length(sample.row(row))) * f64::from(sample.scales[row])).powi(2);
    let mut sums = vec![(0.0, 0.0); cells];
    for (row, &cell) in sample.cells.iter().enumerate() {
        let (sum, count) = &mut sums[usize::from(cell)];
        (*sum, *count) = (*sum + squared(row), *count + 1.0);
    }
    let overall = sums.iter().map(|(sum, _)| sum).sum::<f64>() / sample.len() as f64;
    sums.iter().map(|&(sum, count)| if count > 0.0 { sum / count } else { overall }.sqrt() as f32).collect()
}
