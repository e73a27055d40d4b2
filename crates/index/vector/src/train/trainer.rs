//! The policy that keeps a dense index's cells fit for its contents, with no operator step.
//!
//! It reads all that matters from the partition at each step, so any replica can take over at any moment.

use std::{sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};

use super::{
    Corpus, DRIFT, MOVE_BYTES, Sample, Stop, fit::WORTHWHILE_SAVING, k_means, mean, new_cells::NewCells,
    quantile, trial::Trial,
};
use crate::{
    Assignment, Codebook, CodebookVersion, Codebooks, Directive, Generation, Reach,
    cells::{Centroids, Rules},
    dense::row_width,
    kernel::BLOCK_CELLS,
};

/// A partition with fewer rows is scanned whole in about the time that probing would take.
const LEAST_ROWS: usize = 16_384;
/// Three quarters of a cell's rows train it, and the rest measure it. Having enough cells matters far more
/// than training each well, and the sooner a growing index has them, the fewer rows must move.
const ROWS_A_CELL: usize = 32;
/// A larger partition lends each cell up to this many.
const SAMPLED_ROWS_A_CELL: usize = 64;
/// For 64 dimensions. Beyond this, choosing cells costs more than smaller cells save.
const MOST_CELLS: usize = 16_384;
/// Bounds the memory of the rows that a codebook is trained and measured on.
const TRAINING_BYTES: usize = 320 << 20;
/// An audit's queries are made from about this many bytes of rows.
const SOURCE_BYTES: usize = 8 << 20;
/// An audit does not count the rows that may have trained the codebook, unless there are this many times as many rows.
const SEEN_MATTERS: f64 = 1.5;
/// One sampled row in this many is taken from the newest, so that a small drift is seen and served early.
const FRESH_SHARE: usize = 12;
/// The largest step of a move, in multiples of the usual one.
const LONGEST_STEP: usize = 24;
/// A codebook is outgrown when the index calls for this many times its cells.
const OUTGROWN: usize = 4;
/// In an index with more bytes of coarse planes than this, it is then replaced in haste, by steps of so many usual ones.
const URGENT_BYTES: usize = 16 << 20;
const URGENT_STEP: usize = 8;
/// If a load will bring enough rows for the largest codebook within this time, a smaller one would only
/// hold that up.
const LOAD_PATIENCE: Duration = Duration::from_secs(45);
/// Until its first audit, a codebook has this part of the last one's tolerance. A first one has none: some data need a
/// tenth of the usual.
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
/// Once this share of all rows are that long, the limit is out of date.
const MOST_LONG_SHARE: f64 = 0.1;
/// This share of the rows get a second cell. The rest fit their first best, and are seldom missed there.
const SECOND_SHARE: f64 = 0.85;
/// A codebook is trained again once this many times its own cells have been added, or after this many amendments.
const MOST_ADDED_TIMES: usize = 2;
const MOST_AMENDMENTS: u32 = 2048;
/// An audit lowers the tolerance when any kind of query falls this far below its target.
const ALARM_SHORTFALL: f32 = 0.004;
/// The newest rows are watched closely once they lie this much further from their centroids than trained ones.
const SLIGHT_DRIFT: f32 = 1.03;
/// Recall is measured again at once when the index has grown or shrunk by this factor.
const REMEASURED_GROWTH: f64 = 1.4;
/// The trainer looks at the newest rows this often.
const LOOK_PAUSE: Duration = Duration::from_secs(2);
/// An audit reads every row. The next waits a second for this many bytes of them, so audits take 5% of a core at most,
const AUDITED_BYTES_A_SECOND: f64 = 16e6;
/// and it waits this many times as long, and this long at least, unless the newest rows show a slight drift.
const CALM_PAUSE_TIMES: u32 = 8;
const SHORTEST_CALM_PAUSE: Duration = Duration::from_secs(120);
/// Training for drift waits this long after the last, doubling while the drift goes on.
const FIRST_RETRAINING_PAUSE: Duration = Duration::from_secs(20);
const LONGEST_RETRAINING_PAUSE: Duration = Duration::from_secs(3600);

pub struct Trainer {
    dims: usize,
    threads: usize,
    random: StdRng,
    /// The documents at the last step, and its time.
    last_step: Option<(usize, Duration)>,
    /// The generation that rows were last seen moving to, and the documents at the time.
    moving: Option<(Generation, usize)>,
    next_look: Duration,
    /// The number of documents and the newest rows at the last look.
    seen: Option<(usize, Sample)>,
    /// The trained generation under which recall was last measured, when, and on how many documents.
    measured: Option<(Generation, Duration, usize)>,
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
            threads: 1,
            random: StdRng::seed_from_u64(seed),
            last_step: None,
            moving: None,
            next_look: Duration::ZERO,
            seen: None,
            measured: None,
            unmeasured: true,
            drifted: false,
            trained_at: None,
            retraining_pause: FIRST_RETRAINING_PAUSE,
        }
    }

    /// Lets it train on this many threads while searches have no codebook, or one that the index has far outgrown.
    pub fn with_threads(self, threads: usize) -> Self {
        Self { threads, ..self }
    }

    /// Does the work that is due at `now`, by any monotonic clock; training can take 15 seconds. Commit
    /// the directive, if there is one, and step again once it is applied. Otherwise wait a second or so.
    pub fn step(&mut self, corpus: &dyn Corpus, now: Duration, stop: &dyn Fn() -> bool) -> Option<Directive> {
        let ((assignment, codebooks), documents) = (corpus.assignment(), corpus.documents() as usize);
        let generation = assignment.newest();
        let (before, then) = self.last_step.replace((documents, now)).unwrap_or((documents, now));
        let added = documents.saturating_sub(before);
        if let Some(moved) = assignment.moved() {
            return Some(self.move_on((&assignment, &codebooks), moved, (documents, added)));
        }
        let codebook = codebooks.get(&generation);
        let rules = codebook.and_then(|codebook| codebook.rules());
        if documents < LEAST_ROWS {
            self.measured = None;
            // An erasure waits for such a codebook to go.
            if codebook.is_some_and(|codebook| codebook.may_copy_rows()) {
                return self.retrain(corpus, generation, 0.0, now, stop);
            }
            return scan_everything(&assignment, rules);
        }
        let (cells, most_cells) = (self.cells_for(documents), self.cells_for(usize::MAX));
        let since = now.saturating_sub(then).max(Duration::from_secs(1));
        let coming = (added as f64 * LOAD_PATIENCE.div_duration_f64(since)) as usize;
        // A load that began since the last step is faster than it seems.
        let expected = if 2 * added > documents { usize::MAX } else { documents + coming };
        let is_premature = (documents + 1..expected).contains(&self.sampled_rows(most_cells));
        if generation == Generation(0) && is_premature {
            return None;
        }
        let Some((codebook, rules)) =
            codebook.filter(|it| it.version() == CodebookVersion::NEWEST).zip(rules)
        else {
            let tolerance = rules.map_or(0.0, |rules| rules.tolerance);
            return self.retrain(corpus, generation, tolerance, now, stop);
        };
        let rested = self.trained_at.is_none_or(|then| now >= then + self.retraining_pause);
        let is_patched = codebook.cells() > (1 + MOST_ADDED_TIMES) * rules.trained_cells.max(cells)
            || generation.amendments() > MOST_AMENDMENTS;
        if (self.drifted || is_patched) && rested {
            self.retraining_pause = (2 * self.retraining_pause).min(LONGEST_RETRAINING_PAUSE);
            return self.retrain(corpus, generation, rules.tolerance, now, stop);
        }
        let is_last_due = cells == most_cells && cells > rules.trained_cells;
        if is_last_due
            || cells >= OUTGROWN * rules.trained_cells && !is_premature
            || cells * 8 <= rules.trained_cells
        {
            return self.retrain(corpus, generation, rules.tolerance, now, stop);
        }
        if now < self.next_look {
            return None;
        }
        // During a load, a codebook for the present size would be outgrown as soon as it was in place.
        let growing = self.seen.as_ref().is_none_or(|(before, _)| documents > before + before / 50);
        if 2 * cells >= 3 * rules.trained_cells && !growing {
            return self.retrain(corpus, generation, rules.tolerance, now, stop);
        }
        self.audit(corpus, codebook, rules, now, stop)
    }

    /// The next step of a move, of which so many shares are done.
    fn move_on(
        &mut self,
        (assignment, codebooks): (&Assignment, &Codebooks),
        moved: u16,
        (documents, added): (usize, usize),
    ) -> Directive {
        // New puts go to the new generation, so only the rows that were there at first have to move.
        let generation = assignment.newest().trained();
        let moving = self.moving.filter(|&(own, _)| own == generation).map_or(documents, |(_, rows)| rows);
        self.moving = Some((generation, moving));
        let usual = MOVE_BYTES / row_width(self.dims);
        let is_urgent = self.is_outgrown(codebooks.get(&assignment.generations()[0]), documents);
        let least = if is_urgent { URGENT_STEP * usual } else { usual };
        // During a bulk load each step waits behind the backlog, so steps grow to outpace the load.
        let rows = (4 * added).clamp(least, LONGEST_STEP * usual);
        let (all, shares) =
            (usize::from(Assignment::SHARES), rows * usize::from(Assignment::SHARES) / moving.max(1));
        Directive::Move { generation, below: (usize::from(moved) + shares.max(1)).min(all) as u16 }
    }

    /// Whether a codebook, or the lack of one, makes searches so dear that they matter more than a short wait for writes.
    fn is_outgrown(&self, codebook: Option<&Arc<Codebook>>, documents: usize) -> bool {
        documents * row_width(self.dims) > URGENT_BYTES
            && codebook.is_none_or(|codebook| OUTGROWN * codebook.cells() <= self.cells_for(documents))
    }

    /// Training time grows with dimensions times cells squared, so wider vectors get fewer cells. But only
    /// a few fewer: with more clusters than cells, a search of wide vectors has to scan nearly every row.
    fn cells_for(&self, documents: usize) -> usize {
        let width = row_width(self.dims).max(64);
        let most = (MOST_CELLS.pow(4) * 64 / width).isqrt().isqrt().min(TRAINING_BYTES / width / ROWS_A_CELL);
        let most = most.next_multiple_of(BLOCK_CELLS);
        // Only a full sample makes the largest codebook, since that one is kept however the index grows.
        let limit = if documents < self.sampled_rows(most) { most - BLOCK_CELLS } else { most };
        (documents / ROWS_A_CELL).max(1).next_multiple_of(BLOCK_CELLS).min(limit)
    }

    fn sampled_rows(&self, cells: usize) -> usize {
        (cells * SAMPLED_ROWS_A_CELL).min(TRAINING_BYTES / row_width(self.dims))
    }

    fn retrain(
        &mut self,
        corpus: &dyn Corpus,
        last: Generation,
        tolerance: f32,
        now: Duration,
        stop: Stop<'_>,
    ) -> Option<Directive> {
        let documents = corpus.documents() as usize;
        let cells = self.cells_for(documents);
        let (mut sample, rows) = (Sample::new(self.dims), self.sampled_rows(cells));
        corpus.sample(rows, &mut sample);
        corpus.newest(rows / FRESH_SHARE, &mut sample);
        if documents == 0 {
            sample.push_blank();
        }
        let is_urgent = self.is_outgrown(corpus.assignment().1.get(&last), documents);
        let plan = k_means::QUICK.on(if is_urgent { self.threads } else { 1 });
        let tolerance = UNAUDITED_TOLERANCE * tolerance;
        let directive =
            install(last.retrained(), sample, (cells, plan), (documents, tolerance), &mut self.random, stop)?;
        (self.drifted, self.trained_at, self.next_look) = (false, Some(now), now);
        Some(directive)
    }

    /// Looks at the newest rows for crowds and drift and, if it is due, measures recall on the rows as they are filed.
    fn audit(
        &mut self,
        corpus: &dyn Corpus,
        codebook: &Codebook,
        rules: Rules,
        now: Duration,
        stop: Stop<'_>,
    ) -> Option<Directive> {
        let (documents, width) = (corpus.documents() as usize, row_width(self.dims));
        let (generation, rows) = (codebook.generation().trained(), documents.min(SOURCE_BYTES / width));
        let mut fresh = Sample::new(self.dims);
        corpus.newest(rows / FRESH_SHARE, &mut fresh);
        let state = Some((documents, fresh.clone()));
        if self.seen != state {
            let mut cells = NewCells::new(codebook);
            cells.consider_crowds(&fresh, stop)?;
            if let Some(directive) = cells.directive(&mut self.random) {
                (self.seen, self.unmeasured) = (state, true);
                return Some(directive);
            }
            self.unmeasured = true;
        }
        (self.seen, self.next_look) = (state, now + LOOK_PAUSE);

        let pause = Duration::from_secs_f64((documents * width) as f64 / AUDITED_BYTES_A_SECOND);
        let mut fresh = fresh.split().1;
        if let Some((measured, then, size)) = self.measured
            && measured == generation
            && (documents.max(size) as f64) < documents.min(size) as f64 * REMEASURED_GROWTH
        {
            if !self.unmeasured || now < then + pause {
                return None;
            }
            fresh.assign(codebook.centroids(), stop)?;
            if now < then + SHORTEST_CALM_PAUSE.max(pause * CALM_PAUSE_TIMES)
                && !fresh.has_drifted(codebook, SLIGHT_DRIFT)
            {
                return None;
            }
        }
        let mut sources = Sample::new(self.dims);
        corpus.sample(rows, &mut sources);
        let mut sources = sources.split().1;
        sources.assign(codebook.centroids(), stop)?;
        let long_share = 1.0 - sources.without_long(codebook).1;
        self.drifted = sources.has_drifted(codebook, DRIFT) || long_share > MOST_LONG_SHARE;
        if !self.drifted && self.trained_at.is_none_or(|then| now > then + 2 * self.retraining_pause) {
            self.retraining_pause = FIRST_RETRAINING_PAUSE;
        }
        sources.extend(&fresh, 0..fresh.len());
        if sources.is_empty() {
            return None;
        }
        let unseen_only = (documents as f64) < SEEN_MATTERS * self.sampled_rows(rules.trained_cells) as f64;
        let trial =
            Trial::run(corpus, codebook, (&sources, fresh.len()), unseen_only, &mut self.random, stop)?;
        // Another trainer may have begun a move, and then the rows' cells were not all this codebook's.
        if corpus.assignment().0.newest().trained() != generation {
            return None;
        }
        (self.measured, self.unmeasured) = (Some((generation, now, documents)), false);
        let tolerance = trial.fit();
        let is_off = trial.worst_shortfall(rules.tolerance) > ALARM_SHORTFALL
            || trial.cost(tolerance) < (1.0 - WORTHWHILE_SAVING) * trial.cost(rules.tolerance);
        is_off.then_some(Directive::Tolerate { generation, tolerance })
    }
}

/// The directive that has a small index scanned whole, unless it is already.
fn scan_everything(assignment: &Assignment, rules: Option<Rules>) -> Option<Directive> {
    let (generation, reach, tolerance) = (assignment.newest(), Reach::EVERYTHING, 0.0);
    match rules {
        Some(rules) => {
            (rules.tolerance != tolerance).then_some(Directive::Tolerate { generation, tolerance })
        }
        None => assignment
            .in_use()
            .any(|used| used.reach != reach)
            .then_some(Directive::Tune { generation, reach }),
    }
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
    install(generation, sample.clone(), (cells, k_means::QUICK), (usize::MAX, USUAL_TOLERANCE), random, stop)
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

/// Trains on most of a sample of so many documents, and measures on the rest.
fn install(
    generation: Generation,
    sample: Sample,
    (cells, plan): (usize, k_means::Plan),
    (documents, tolerance): (usize, f32),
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
    let rules = Rules {
        tolerance,
        least_fit: quantile(&mut fits, DOUBTED_SHARE.max(DOUBTED_ROWS / documents as f64)),
        second_below: quantile(&mut fits, SECOND_SHARE),
        most_stretch: Some(LENGTH_ERROR * quantile(&mut stretches, 1.0 - LONG_SHARE)),
        is_deep: true,
        trained_cells: cells,
    };
    let codebook = Codebook::new(generation, training.dims, (&rows, &lengths), fit, rules);
    let codebook = codebook.expect("training makes whole blocks of cells").bytes().clone();
    Some(Directive::Install { codebook, reach: Reach::EVERYTHING })
}
