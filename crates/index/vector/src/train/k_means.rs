//! Spherical k-means: cells of rows that point the same way.

use rand::{Rng, rngs::StdRng};

use super::{Sample, Stop};
use crate::{Crew, cells::Centroids, kernel::BLOCK_CELLS, quantize::narrowed};

/// How the centroids are improved.
#[derive(Clone, Copy)]
pub(super) struct Plan {
    /// Each round takes the next of so many parts of the rows.
    parts: usize,
    rounds: usize,
    /// The weight that the rows of earlier rounds keep in a centroid, from one round to the next.
    memory: f32,
    /// In this many rounds, a cell that gets too few rows is started again elsewhere.
    restarting_rounds: usize,
    pub crew: Crew,
}

impl Plan {
    pub fn on(self, crew: Crew) -> Self {
        Self { crew, ..self }
    }
}

/// For a large sample. Many short rounds do better than few whole ones in the same time.
pub(super) const QUICK: Plan =
    Plan { parts: 3, rounds: 9, memory: 0.7, restarting_rounds: 4, crew: Crew::ALONE };
pub(super) const THOROUGH: Plan =
    Plan { parts: 1, rounds: 4, memory: 0.0, restarting_rounds: 2, crew: Crew::ALONE };
const SEEDING_STAGES: usize = 16;
/// Each seed is the worst served of this many random rows.
const SEED_CHOICES: usize = 3;
const LEAST_ROWS: u32 = 3;
/// A new start is the worst served of this many random rows, which steers it to regions without a cell.
const RESTART_CHOICES: usize = 8;

/// Returns `cells` int8 centroids, end to end, and leaves each row in the cell that it last had.
pub(super) fn centroids(
    sample: &mut Sample,
    cells: usize,
    plan: Plan,
    random: &mut StdRng,
    stop: Stop<'_>,
) -> Option<Vec<u8>> {
    let width = sample.width();
    let mut rows = seeds(sample, cells, random, stop)?;
    let mut sums = vec![0.0; cells * width];
    for round in 0..plan.rounds {
        let (mut part, own) = (
            Sample::new(sample.dims),
            (round % plan.parts.min(sample.len())..sample.len()).step_by(plan.parts),
        );
        part.extend(sample, own.clone());
        let centroids = Centroids::new(&rows, width);
        part.assign_on(plan.crew, &centroids, stop)?;
        own.zip(&part.cells).for_each(|(row, &cell)| sample.cells[row] = cell);
        sums.iter_mut().for_each(|sum| *sum *= plan.memory);
        let mut counts = vec![0; cells];
        for (row, cell) in part.cells.iter().map(|&cell| usize::from(cell)).enumerate() {
            sums[cell * width..].iter_mut().zip(part.direction(row)).for_each(|(sum, value)| *sum += value);
            counts[cell] += 1;
        }
        for ((centroid, sum), count) in rows.chunks_mut(width).zip(sums.chunks_mut(width)).zip(counts) {
            if count < LEAST_ROWS && round < plan.restarting_rounds {
                let fit = |row: usize| centroids.cosine(part.row(row), part.cells[row]);
                let choices = (0..RESTART_CHOICES).map(|_| random.random_range(0..part.len()));
                centroid.copy_from_slice(part.row(choices.min_by(|&a, &b| fit(a).total_cmp(&fit(b)))?));
                sum.fill(0.0);
            } else if count > 0 {
                centroid.iter_mut().zip(narrowed(sum).0).for_each(|(out, value)| *out = value as u8);
            }
        }
    }
    hide_lone_rows(&mut rows, sample);
    Some(rows)
}

/// A centroid that very few rows made may be a copy of one, and would outlive that row's erasure. So it is replaced by a
/// mean of several, or by zeros if there are not so many. Blank rows hide nothing, and do not count.
fn hide_lone_rows(centroids: &mut [u8], sample: &Sample) {
    const MIXED_ROWS: usize = 8;
    let real = Vec::from_iter(sample.real_rows());
    let mut counts = vec![0; centroids.len() / sample.width()];
    real.iter().for_each(|&row| counts[usize::from(sample.cells[row])] += 1);
    let mixed_rows = if real.len() < MIXED_ROWS { 0 } else { MIXED_ROWS };
    for (cell, centroid) in centroids.chunks_mut(sample.width()).enumerate() {
        if counts[cell] < LEAST_ROWS {
            let spread = |place| real[(cell + place * real.len() / MIXED_ROWS) % real.len()];
            let sum = sample.sum_of_directions(&Vec::from_iter((0..mixed_rows).map(spread)));
            centroid.iter_mut().zip(narrowed(&sum).0).for_each(|(out, value)| *out = value as u8);
        }
    }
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
    let overall = sums.iter().map(|(sum, _)| sum).sum::<f64>() / sample.len().max(1) as f64;
    sums.iter().map(|&(sum, count)| if count > 0.0 { sum / count } else { overall }.sqrt() as f32).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn no_centroid_is_a_copy_of_an_outlying_row() {
        let (random, mut sample) = (&mut StdRng::seed_from_u64(1), Sample::new(64));
        for row in 0..2000 {
            // One row in 20 lies far from all the others.
            let (centre, spread) = if row % 20 == 0 { (0, 100) } else { (60, 40_i8) };
            sample.plane.extend((0..64).map(|_| (centre + random.random_range(-spread..spread)) as u8));
            sample.scales.push(1.0);
            sample.cells.push(0);
        }
        let rows = centroids(&mut sample, 128, QUICK, random, &|| false).unwrap();
        let centroids = Centroids::new(&rows, sample.width());
        sample.assign(&centroids, &|| false).unwrap();
        let closest = sample.fits(&centroids).into_iter().fold(0.0, f32::max);
        assert!(closest < 0.995, "{closest}");
    }

    #[test]
    fn no_centroid_is_a_copy_of_a_row_among_blank_ones() {
        for one_in in [2, 10, 100, 3000] {
            let (random, mut sample) = (&mut StdRng::seed_from_u64(1), Sample::new(64));
            for _ in 0..6000 {
                let spread = if random.random_ratio(1, one_in) { 100_i8 } else { 0 };
                sample.plane.extend((0..64).map(|_| random.random_range(-spread..=spread) as u8));
                sample.scales.push(1.0);
                sample.cells.push(0);
            }
            let rows = centroids(&mut sample, 256, QUICK, random, &|| false).unwrap();
            let centroids = Centroids::new(&rows, sample.width());
            sample.assign(&centroids, &|| false).unwrap();
            let closest = sample.fits(&centroids).into_iter().fold(0.0, f32::max);
            assert!(closest < 0.995, "one in {one_in}: {closest}");
        }
    }
}
