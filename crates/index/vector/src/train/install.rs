//! Making a codebook from a sample: its cells, the rules by which rows are filed in them, and a first tolerance.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::SlotRange;

use super::{Sample, Stop, k_means, mean, quantile, trainer::MOST_CELLS, trial::Trial};
use crate::{
    Codebook, Directive, Generation, Reach,
    cells::{Centroids, Rules},
    kernel::BLOCK_CELLS,
};

/// Until its first audit, a codebook has this part of a tolerance that was fitted to fewer rows or other cells.
const UNAUDITED_TOLERANCE: f32 = 0.5;
/// That of a codebook which no trainer audits.
const USUAL_TOLERANCE: f32 = 0.04;
/// Rows that fit worse than this share of the trained ones are strays.
const DOUBTED_SHARE: f64 = 0.04;
/// In a small index the share is larger, up to this many rows' worth, since there few rows fit well and a new subject
/// does not stand out.
const DOUBTED_ROWS: f64 = 65_536.0;
/// Scores grow with length, and a cell's level supposes that of the rows which trained it. So the limit on a row's length,
/// over its cell's, is one that only this share of the rows pass at training.
const LONG_SHARE: f64 = 0.04;
/// Lengths are measured in the coarse plane, so equal ones differ a little, and the limit is raised clear of them. Where
/// all vectors point much the same way, a row that is a hundredth longer outscores those of far nearer cells.
const LENGTH_ERROR: f32 = 1.002;
/// Rows among that share which are this many times as long as the middle one do not count towards their cell's length.
const OUTLYING_LENGTH: f32 = 1.25;
/// This share of the rows get a second cell. The rest fit their first best, and are seldom missed there.
const SECOND_SHARE: f64 = 0.85;
/// With more dimensions than this, every row gets one. Such a row that trained a centroid fits it well by its own pull on it,
/// and is missed there as often as any: see `journal/dense-wide-recall.md`.
const MOST_NARROW_DIMS: usize = 64;

/// Where a codebook gets the tolerance that it has until its first audit.
#[derive(Clone, Copy)]
pub(super) enum FirstTolerance {
    Usual,
    /// From the last codebook, which had this one. With no last codebook it is 0, since some data need a tenth of the usual.
    Inherited(f32),
    /// From a trial on the sample, as a partition with these slots.
    Measured(SlotRange),
}

/// Trains a codebook of about `cells` cells on a sample of an index, and returns the directive that installs it.
/// Returns nothing if it is stopped or the sample is empty.
pub fn train(
    generation: Generation,
    sample: &Sample,
    cells: usize,
    seed: u64,
    stop: &dyn Fn() -> bool,
) -> Option<Directive> {
    let cells = cells.clamp(1, MOST_CELLS).next_multiple_of(BLOCK_CELLS);
    let random = &mut StdRng::seed_from_u64(seed);
    install(
        generation,
        sample.clone(),
        (cells, k_means::QUICK),
        (usize::MAX, FirstTolerance::Usual),
        random,
        stop,
    )
}

/// Whether a codebook denies wide rows their second cells, as those that 0.5.0 trained do.
pub(super) fn lacks_second_cells(dims: usize, rules: Rules) -> bool {
    dims > MOST_NARROW_DIMS && rules.second_below < f32::INFINITY
}

/// How long each cell's usual rows are.
fn usual_lengths(training: &Sample, cells: usize) -> Vec<f32> {
    let mut lengths = Vec::from_iter(training.real_rows().map(|row| training.length(row)));
    let most =
        (OUTLYING_LENGTH * quantile(&mut lengths, 0.5)).max(1.02 * quantile(&mut lengths, 1.0 - LONG_SHARE));
    let mut usual = Sample::new(training.dims);
    usual.extend(training, training.real_rows().filter(|&row| training.length(row) <= most));
    k_means::lengths(&usual, cells)
}

/// Measures [`Rules::scatter`] on rows that are filed under the codebook, with others of them as the queries.
fn scatter(rows: &Sample, codebook: &Codebook, random: &StdRng) -> f32 {
    let (rows, mut random) = (rows.without_long(codebook).0, random.clone());
    let (mut errors, mut lengths) = (0.0, f64::MIN_POSITIVE);
    for row in rows.real_rows() {
        let query = Vec::from_iter(rows.direction(random.random_range(0..rows.len())));
        let score = |(values, scale): (&[u8], f32)| {
            let dot: f32 =
                values.iter().zip(&query).map(|(&value, weight)| f32::from(value as i8) * weight).sum();
            f64::from(dot) * f64::from(scale)
        };
        errors +=
            (score((rows.row(row), rows.scales[row])) - score(codebook.centre(rows.cells[row]))).powi(2);
        lengths += codebook.own_length(&query).powi(2);
    }
    ((errors / lengths).sqrt() as f32).min(f32::MAX)
}

/// Trains on most of a sample of so many documents, and measures on the rest.
pub(super) fn install(
    generation: Generation,
    sample: Sample,
    (cells, plan): (usize, k_means::Plan),
    (documents, tolerance): (usize, FirstTolerance),
    random: &mut StdRng,
    stop: Stop<'_>,
) -> Option<Directive> {
    /// Enough for a mean and a quantile.
    const MEASURED_ROWS: usize = 1 << 15;
    let (mut training, unseen) = sample.split();
    if training.is_empty() {
        return None;
    }
    let rows = k_means::centroids(&mut training, cells, plan, random, stop)?;
    let (centroids, mut measured) = (Centroids::new(&rows, training.width()), Sample::new(training.dims));
    measured.extend(&unseen, (0..unseen.len()).step_by(unseen.len().div_ceil(MEASURED_ROWS)));
    measured.assign(&centroids, stop)?;
    let mut fits = measured.fits(&centroids);
    let fit = mean(fits.iter().copied());
    // A row's own direction is only partly its centroid's.
    let lengths =
        Vec::from_iter(usual_lengths(&training, cells).into_iter().map(|length| length * fit.max(0.01)));
    let stretch = |row| measured.length(row) / lengths[usize::from(measured.cells[row])];
    let mut stretches = Vec::from_iter(measured.real_rows().map(stretch).filter(|it| it.is_finite()));
    let mut rules = Rules {
        tolerance: 0.0,
        least_fit: quantile(&mut fits, DOUBTED_SHARE.max(DOUBTED_ROWS / documents as f64)),
        second_below: match training.dims {
            ..=MOST_NARROW_DIMS => quantile(&mut fits, SECOND_SHARE),
            _ => f32::INFINITY,
        },
        most_stretch: Some(LENGTH_ERROR * quantile(&mut stretches, 1.0 - LONG_SHARE)),
        scatter: None,
        version: tidemark_core::Formats::in_force().codebook.into(),
        trained_cells: cells,
    };
    let under = |rules| {
        Codebook::new(generation, training.dims, (&rows, &lengths), fit, rules)
            .expect("training makes whole blocks of cells")
    };
    rules.scatter = Some(scatter(&measured, &under(rules), random));
    let tolerating = |tolerance| under(Rules { tolerance, ..rules });
    let tolerance = match tolerance {
        FirstTolerance::Usual => USUAL_TOLERANCE,
        FirstTolerance::Inherited(last) => UNAUDITED_TOLERANCE * last,
        FirstTolerance::Measured(slots) => {
            let trial =
                Trial::on_sample((&unseen, slots), &tolerating(0.0), &measured, plan.crew, random, stop)?;
            UNAUDITED_TOLERANCE * trial.fit()
        }
    };
    Some(Directive::Install { codebook: tolerating(tolerance).bytes().clone(), reach: Reach::default() })
}
