//! The policy that keeps a dense index's cells fit for its contents, with no operator step.
//!
//! It reads all that matters from the partition at each step, so any replica can take over at any moment.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};

use super::{
    Corpus, SLIGHT_DRIFT, Sample, Stop, k_means,
    trial::{Trial, mean},
};
use crate::{
    Assignment, Codebook, CodebookVersion, Directive, Generation, Reach,
    cells::Centroids,
    dense::{PROMISED_CANDIDATES, row_width, share_of},
    kernel::BLOCK_CELLS,
};

/// A partition with fewer rows is scanned whole in about the time that probing would take.
const LEAST_ROWS: usize = 16_384;
/// Half of a cell's rows train it, and the other half measure recall. Having enough cells matters far more
/// than training each well, and the sooner a growing index has them, the fewer rows must move.
const ROWS_A_CELL: usize = 32;
/// A larger partition lends each cell up to this many.
const SAMPLED_ROWS_A_CELL: usize = 64;
/// For 64 dimensions. Beyond this, choosing cells costs more than smaller cells save.
const MOST_CELLS: usize = 16_384;
/// Bounds the memory of the rows that a codebook is trained and measured on.
const TRAINING_BYTES: usize = 320 << 20;
/// These bound an audit to some seconds. Fewer rows would hold few near neighbours, and fit too wide a reach.
const AUDIT_ROWS: usize = 768 << 10;
const AUDIT_BYTES: usize = 192 << 20;
/// One sampled row in this many is taken from the newest, so that a small drift is seen and served early.
const FRESH_SHARE: usize = 12;
/// A step of a move files about this many bytes of rows again, which takes about a seventh of a second.
const MOVE_BYTES: usize = 1 << 20;
/// The largest step, in multiples of that.
const LONGEST_STEP: usize = 6;
/// If a first load will bring enough rows for the largest codebook within this time, a smaller one would only
/// hold that up.
const LOAD_PATIENCE: Duration = Duration::from_secs(45);
/// A reach is fitted for an index this much larger, and measured again by the time it has grown half that way.
const GROWTH_ALLOWED: f64 = 1.4;
/// An audit widens the reach when any kind of query falls this far below its target.
const ALARM_SHORTFALL: f32 = 0.008;
/// An audit narrows the reach when that would save this share of the scanning.
const WORTHWHILE_SAVING: f32 = 0.25;
/// Rows have drifted when they lie this much further from their centroids than the trained ones did.
const DRIFT: f32 = 1.15;
/// Measuring recall takes seconds, so it waits this long unless the newest rows show a slight drift.
const CALM_PAUSE: Duration = Duration::from_secs(120);
/// The pause after an audit: from the first for a small sample to the sum for the largest.
const AUDIT_PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// Training for drift waits this long after the last, doubling while the drift goes on.
const RETRAINING_PAUSE: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(3600));

pub struct Trainer {
    dims: usize,
    version: CodebookVersion,
    random: StdRng,
    /// The documents at the last step, and its time.
    last_step: Option<(usize, Duration)>,
    /// The documents that would come within [`LOAD_PATIENCE`] at the pace of the last step.
    coming: usize,
    next_audit: Duration,
    /// The number of documents and the newest rows at the last audit.
    audited: Option<(usize, Sample)>,
    /// The filing under which recall was last measured, when, and on how many documents.
    measured: Option<(Assignment, Duration, usize)>,
    /// What [`wanted_share`] was when this trainer last fitted a reach.
    fitted_share: Option<f64>,
    /// Rows have changed since recall was measured.
    unmeasured: bool,
    drifted: bool,
    trained_at: Option<Duration>,
    retraining_pause: Duration,
}

impl Trainer {
    pub fn new(dims: usize, seed: u64) -> Self {
        Self {
            dims,
            version: CodebookVersion::NEWEST,
            random: StdRng::seed_from_u64(seed),
            last_step: None,
            coming: 0,
            next_audit: Duration::ZERO,
            audited: None,
            measured: None,
            fitted_share: None,
            unmeasured: true,
            drifted: false,
            trained_at: None,
            retraining_pause: RETRAINING_PAUSE.0,
        }
    }

    /// Sets the version of new codebooks, which every shard must be able to read. An older one in use is replaced.
    pub fn set_version(&mut self, version: CodebookVersion) {
        self.version = version;
    }

    /// Does the work that is due at `now`, by any monotonic clock; training can take 15 seconds. Commit
    /// the directive, if there is one, and step again once it is applied. Otherwise wait a second or so.
    pub fn step(&mut self, corpus: &dyn Corpus, now: Duration, stop: &dyn Fn() -> bool) -> Option<Directive> {
        let ((assignment, codebooks), documents) = (corpus.assignment(), corpus.documents() as usize);
        let generation = assignment.newest();
        let (before, then) = self.last_step.replace((documents, now)).unwrap_or((documents, now));
        let added = documents.saturating_sub(before);
        if let Some(moved) = assignment.moved() {
            // During a bulk load each step waits behind the backlog, so steps grow to outpace the load.
            let usual = MOVE_BYTES / row_width(self.dims);
            let shares = (2 * added).clamp(usual, LONGEST_STEP * usual) * usize::from(Assignment::SHARES)
                / documents.max(1);
            let below = (usize::from(moved) + shares.max(1)).min(Assignment::SHARES.into()) as u16;
            return Some(Directive::Move { generation, below });
        }
        if documents < LEAST_ROWS {
            let reach = Reach::EVERYTHING;
            return (assignment.reach() != reach).then_some(Directive::Tune { generation, reach });
        }
        let (cells, most_cells) = (self.cells_for(documents), self.cells_for(usize::MAX));
        let since = now.saturating_sub(then).max(Duration::from_secs(1));
        self.coming = (added as f64 * LOAD_PATIENCE.div_duration_f64(since)) as usize;
        // A load that began since the last step is faster than it seems.
        let expected = if 2 * added > documents { usize::MAX } else { documents + self.coming };
        if generation == Generation(0) && (documents..expected).contains(&self.sampled_rows(most_cells)) {
            return None;
        }
        let Some(codebook) = codebooks.get(&generation) else {
            return self.retrain(corpus, generation, cells, now, stop);
        };
        let outgrown = cells >= 4 * codebook.cells() || cells * 8 <= codebook.cells();
        let rested = self.trained_at.is_none_or(|then| now >= then + self.retraining_pause);
        if self.drifted && rested {
            self.retraining_pause = (2 * self.retraining_pause).min(RETRAINING_PAUSE.1);
            return self.retrain(corpus, generation, cells, now, stop);
        }
        if outgrown || codebook.version() < self.version {
            return self.retrain(corpus, generation, cells, now, stop);
        }
        if now < self.next_audit {
            return None;
        }
        // During a load, a codebook for the present size would be outgrown as soon as it was in place.
        let growing = self.audited.as_ref().is_none_or(|(before, _)| documents > before + before / 50);
        if 2 * cells >= 3 * codebook.cells() && (!growing || cells == most_cells) {
            return self.retrain(corpus, generation, cells, now, stop);
        }
        self.audit(corpus, &assignment, codebook, now, stop)
    }

    /// Training time grows with dimensions times cells squared, so wider vectors get fewer cells. But only
    /// a few fewer: with more clusters than cells, a search of wide vectors has to scan nearly every row.
    fn cells_for(&self, documents: usize) -> usize {
        let width = row_width(self.dims).max(64);
        let most = (MOST_CELLS.pow(4) * 64 / width).isqrt().isqrt().min(TRAINING_BYTES / width / ROWS_A_CELL);
        (documents / ROWS_A_CELL).min(most).next_multiple_of(BLOCK_CELLS)
    }

    fn sampled_rows(&self, cells: usize) -> usize {
        (cells * SAMPLED_ROWS_A_CELL).min(TRAINING_BYTES / row_width(self.dims))
    }

    fn retrain(
        &mut self,
        corpus: &dyn Corpus,
        last: Generation,
        cells: usize,
        now: Duration,
        stop: Stop<'_>,
    ) -> Option<Directive> {
        let rows = self.sampled_rows(cells);
        let (mut spread, mut fresh) = (Sample::new(self.dims), Sample::new(self.dims));
        corpus.sample(rows, &mut spread);
        corpus.newest(rows / FRESH_SHARE, &mut fresh);
        // No audit runs until the rows have moved, so the reach must suit what a load will have added by then.
        let (generation, wanted) = (Generation(last.0 + 1), wanted_share(corpus, self.version, self.coming));
        let directive =
            install(self.version, generation, (spread, fresh), cells, wanted, &mut self.random, stop)?;
        (self.drifted, self.trained_at, self.fitted_share) = (false, Some(now), Some(wanted));
        Some(directive)
    }

    /// Looks at the newest rows for drift and, if it is due, measures recall on the rows as they are filed.
    fn audit(
        &mut self,
        corpus: &dyn Corpus,
        assignment: &Assignment,
        codebook: &Codebook,
        now: Duration,
        stop: Stop<'_>,
    ) -> Option<Directive> {
        let (documents, most_rows) =
            (corpus.documents() as usize, AUDIT_ROWS.min(AUDIT_BYTES / row_width(self.dims)));
        let rows = documents.min(most_rows);
        let mut fresh = Sample::new(self.dims);
        corpus.newest(rows / FRESH_SHARE, &mut fresh);
        let state = (documents, fresh.clone());
        self.unmeasured |= self.audited.as_ref() != Some(&state);
        (self.audited, self.next_audit) = (Some(state), now + AUDIT_PAUSE.0);

        let fresh = fresh.halves().1;
        if let Some((measured, then, size)) = self.measured
            && measured == *assignment
            && (documents as f64) < size as f64 * GROWTH_ALLOWED.sqrt()
            && !(self.unmeasured && (now >= then + CALM_PAUSE || fresh.has_drifted(codebook, SLIGHT_DRIFT)))
        {
            return None;
        }
        self.next_audit += AUDIT_PAUSE.1.mul_f64(rows as f64 / most_rows as f64);
        let mut sample = Sample::new(self.dims);
        corpus.sample(rows, &mut sample);
        // Another trainer may have begun a move, and then the sampled cells are not all this codebook's.
        if corpus.assignment().0 != *assignment {
            return None;
        }
        let mut sample = sample.halves().1;
        self.drifted = fresh.has_drifted(codebook, DRIFT) || sample.has_drifted(codebook, DRIFT);
        if !self.drifted && self.trained_at.is_none_or(|then| now > then + 2 * self.retraining_pause) {
            self.retraining_pause = RETRAINING_PAUSE.0;
        }
        let wanted_share = wanted_share(corpus, codebook.version(), 0);
        sample.extend(&fresh, 0..fresh.len());
        let trial = Trial::run(codebook, &sample, &fresh, wanted_share, &mut self.random, stop)?;
        let (current, reach) = (assignment.reach(), trial.fit());
        let too_narrow = trial.worst_shortfall(&current) > ALARM_SHORTFALL;
        // A reach for growth that never came costs only unfiltered searches more, which hardly shows in the mean.
        let oversized = self.fitted_share.is_some_and(|fitted| fitted * GROWTH_ALLOWED < wanted_share);
        let too_wide = oversized || trial.cost(&reach) < (1.0 - WORTHWHILE_SAVING) * trial.cost(&current);
        (self.measured, self.unmeasured) = (Some((*assignment, now, documents)), false);
        (too_narrow || too_wide).then(|| {
            self.fitted_share = Some(wanted_share);
            Directive::Tune { generation: assignment.newest(), reach }
        })
    }
}

/// The least share of a partition's rows that any search follows, once it has grown a little.
fn wanted_share(corpus: &dyn Corpus, version: CodebookVersion, coming: usize) -> f64 {
    let documents = (corpus.documents() as usize + 2 * coming) as f64 * GROWTH_ALLOWED;
    match version {
        // Its searches follow as few rows as they are asked for.
        CodebookVersion::WholeCells => 0.0,
        CodebookVersion::Sketches => share_of(PROMISED_CANDIDATES, corpus.slots()) as f64 / documents,
    }
}

/// Trains a codebook of about `cells` cells on a sample, and returns the directive that installs it.
/// Returns nothing if it is stopped or the sample is empty.
pub fn train(
    generation: Generation,
    sample: &Sample,
    cells: usize,
    seed: u64,
    stop: &dyn Fn() -> bool,
) -> Option<Directive> {
    let cells = cells.clamp(1, MOST_CELLS).next_multiple_of(BLOCK_CELLS);
    install(
        CodebookVersion::NEWEST,
        generation,
        (sample.clone(), Sample::new(sample.dims)),
        cells,
        0.0,
        &mut StdRng::seed_from_u64(seed),
        stop,
    )
}

/// Trains on half of each sample and measures on the other half.
fn install(
    version: CodebookVersion,
    generation: Generation,
    (spread, fresh): (Sample, Sample),
    cells: usize,
    wanted_share: f64,
    random: &mut StdRng,
    stop: Stop<'_>,
) -> Option<Directive> {
    let ((mut training, mut unseen), (fresh_training, mut fresh_unseen)) = (spread.halves(), fresh.halves());
    training.extend(&fresh_training, 0..fresh_training.len());
    if training.is_empty() {
        return None;
    }
    let rows = k_means::centroids(&mut training, cells, random, stop)?;
    let centroids = Centroids::new(&rows, training.width());
    unseen.assign(&centroids, stop)?;
    fresh_unseen.assign(&centroids, stop)?;
    let fit = mean(unseen.fits(&centroids).into_iter());
    unseen.extend(&fresh_unseen, 0..fresh_unseen.len());
    // A row's own direction is only partly its centroid's.
    let lengths: Vec<f32> =
        k_means::lengths(&training, cells).into_iter().map(|length| length * fit.max(0.01)).collect();
    let codebook = Codebook::new(version, generation, training.dims, &rows, &lengths, fit);
    let reach = Trial::run(&codebook, &unseen, &fresh_unseen, wanted_share, random, stop)?.fit();
    Some(Directive::Install { codebook: codebook.bytes().clone(), reach })
}
