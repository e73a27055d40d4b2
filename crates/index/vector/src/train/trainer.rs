//! The policy that keeps a dense index's cells fit for its contents, with no operator step.
//!
//! It reads all that matters from the partition at each step, so any replica can take over at any moment.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};

use super::{
    Corpus, DRIFT, MOVE_BYTES, Policy, Sample, Stop,
    brake::is_overfull,
    fit::WORTHWHILE_SAVING,
    install::{FirstTolerance, install, lacks_second_cells},
    k_means,
    new_cells::NewCells,
    settler::{Allowance, CALM_STRAYS},
    trial::Trial,
};
use crate::{
    Assignment, Codebook, Crew, Directive, Generation, cells::Rules, dense::row_width, kernel::BLOCK_CELLS,
};

/// A partition with fewer rows is scanned whole in about the time that probing would take.
const LEAST_ROWS: usize = 16_384;
/// Three quarters of a cell's rows train it, and the rest measure it. Having enough cells matters far more
/// than training each well, and the sooner a growing index has them, the fewer rows must move.
const ROWS_A_CELL: usize = 32;
/// A larger partition lends each cell up to this many.
const SAMPLED_ROWS_A_CELL: usize = 64;
/// For 64 dimensions. Beyond this, choosing cells costs more than smaller cells save.
pub(super) const MOST_CELLS: usize = 16_384;
/// Bounds the memory of the rows that a codebook is trained and measured on.
const TRAINING_BYTES: usize = 320 << 20;
/// An audit's queries are made from about this many bytes of rows.
const SOURCE_BYTES: usize = 8 << 20;
/// An audit tells apart the rows that may have trained the codebook, unless there are this many times as many rows.
const SEEN_MATTERS: f64 = 1.5;
/// One sampled row in this many is taken from the newest, so that a small drift is seen and served early.
const FRESH_SHARE: usize = 12;
/// The largest step of a move, in multiples of the usual one.
const LONGEST_STEP: usize = 24;
/// A codebook is outgrown when the index calls for this many times its cells.
const OUTGROWN: usize = 4;
/// In an index with more bytes of coarse planes than this, it is then replaced in haste. Scanning them takes 1.5 ms. At 64
/// dimensions they make a codebook that lasts until the largest can be trained.
const URGENT_BYTES: usize = 11 << 20;
/// The steps of that move are so many usual ones, which holds up writes for a quarter of a second,
const URGENT_STEP: usize = 2;
/// and so many while puts wait for it anyway.
const BRAKED_STEP: usize = 8;
/// The backlog of such an index.
const URGENT_BACKLOG: f64 = 2.0;
/// The backlog of an index of that size whose codebook waits for its first audit, which about halves a search's scanning.
const UNAUDITED_BACKLOG: f64 = 2.0;
/// If a load will bring enough rows for the largest codebook within this time, a smaller one would only
/// hold that up. It is then trained only once it is urgent.
const LOAD_PATIENCE: Duration = Duration::from_secs(45);
/// While applying is behind, a load counts as going on for this long after a step found the index a hundredth larger.
const LOAD_MEMORY: Duration = Duration::from_secs(10);
/// No search misses a stray, so recall falls as they settle, and a small index has many just after a move. An audit
/// therefore raises the tolerance only to what fits times this power of the share of rows that are not waiting to settle.
const UNSETTLED_POWER: i32 = 4;
/// Recall is measured again at once when so many have settled.
const REMEASURED_STRAYS: Allowance = Allowance { rows: 4096, one_in: 50 };
/// Once this share of all rows are that long, the limit is out of date.
const MOST_LONG_SHARE: f64 = 0.1;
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
/// An audit reads every row. The next waits a second for this many bytes of them, so a drift's audits take a fifth of a core or so,
const AUDITED_BYTES_A_SECOND: f64 = 16e6;
/// and it waits this many times as long, and this long at least, unless the newest rows show a slight drift.
const CALM_PAUSE_TIMES: u32 = 8;
const SHORTEST_CALM_PAUSE: Duration = Duration::from_secs(120);
/// Training for drift waits this long after the last, doubling while the drift goes on.
const FIRST_RETRAINING_PAUSE: Duration = Duration::from_secs(20);
const LONGEST_RETRAINING_PAUSE: Duration = Duration::from_secs(3600);

pub struct Trainer {
    dims: usize,
    crew: Crew,
    random: StdRng,
    /// The documents at the last step, and its time.
    last_step: Option<(usize, Duration)>,
    /// When a step last found the index growing fast.
    grew_at: Option<Duration>,
    /// The generation that rows were last seen moving to, and the documents at the time.
    moving: Option<(Generation, usize)>,
    /// The steps of a move that come after the last directive, the last of them first.
    later_steps: Vec<Directive>,
    next_look: Duration,
    /// The number of documents and the newest rows at the last look.
    seen: Option<(usize, Sample)>,
    measured: Option<Measured>,
    /// Rows have changed since recall was measured.
    unmeasured: bool,
    drifted: bool,
    trained_at: Option<Duration>,
    retraining_pause: Duration,
}

/// The partition as it was when recall was last measured.
#[derive(Clone, Copy)]
struct Measured {
    /// The trained one.
    generation: Generation,
    at: Duration,
    documents: usize,
    strays: usize,
}

impl Measured {
    /// Whether a search may now miss far more rows, or far fewer.
    fn is_outdated_by(self, now: Self) -> bool {
        let (fewer, more) = (self.documents.min(now.documents), self.documents.max(now.documents));
        self.generation != now.generation
            || more as f64 >= fewer as f64 * REMEASURED_GROWTH
            || self.strays > now.strays + REMEASURED_STRAYS.among(now.documents)
    }
}

impl Trainer {
    pub fn new(dims: usize, seed: u64) -> Self {
        Self {
            dims,
            crew: Crew::ALONE,
            random: StdRng::seed_from_u64(seed),
            last_step: None,
            grew_at: None,
            moving: None,
            later_steps: Vec::new(),
            next_look: Duration::ZERO,
            seen: None,
            measured: None,
            unmeasured: true,
            drifted: false,
            trained_at: None,
            retraining_pause: FIRST_RETRAINING_PAUSE,
        }
    }

    /// Lets it train with this crew while searches have no codebook, or one that the index has far outgrown.
    pub fn with_crew(self, crew: Crew) -> Self {
        Self { crew, ..self }
    }

    /// Notes the size of the corpus at time zero, so that even the first step can tell that a load is going on.
    pub fn starting_from(self, corpus: &dyn Corpus) -> Self {
        Self { last_step: Some((corpus.documents() as usize, Duration::ZERO)), ..self }
    }

    /// See [`Policy::decide`].
    pub fn step(&mut self, corpus: &dyn Corpus, now: Duration, stop: &dyn Fn() -> bool) -> Option<Directive> {
        let ((assignment, codebooks), documents) = (corpus.assignment(), corpus.documents() as usize);
        let generation = assignment.newest();
        let (before, then) = self.last_step.replace((documents, now)).unwrap_or((documents, now));
        let added = documents.saturating_sub(before);
        if 100 * added > documents {
            self.grew_at = Some(now);
        }
        self.later_steps.clear();
        if let Some(moved) = assignment.moved() {
            self.plan_move(corpus, generation.trained(), moved, added);
            return self.follow_up();
        }
        let codebook = codebooks.get(&generation);
        let rules = codebook.and_then(|codebook| codebook.rules());
        if documents < LEAST_ROWS {
            self.measured = None;
            // An erasure may wait for an earlier codebook to go.
            if codebook.is_some_and(|codebook| !codebook.is_current()) {
                return self.retrain(corpus, generation, 0.0, now, stop);
            }
            let scan_everything = Directive::Tolerate { generation, tolerance: 0.0 };
            return rules.is_some_and(|rules| rules.tolerance != 0.0).then_some(scan_everything);
        }
        let (cells, most_cells) = (cells_for(self.dims, documents), cells_for(self.dims, usize::MAX));
        let since = now.saturating_sub(then).max(Duration::from_secs(1));
        let coming = (added as f64 * LOAD_PATIENCE.div_duration_f64(since)) as usize;
        // A load that began since the last step is faster than it seems, and so is one that waits to be applied.
        let is_loading = corpus.is_behind() && self.grew_at.is_some_and(|then| now < then + LOAD_MEMORY);
        let expected = if is_loading || 2 * added > documents { usize::MAX } else { documents + coming };
        let is_premature = (documents + 1..expected).contains(&sampled_rows(self.dims, most_cells))
            && cell_backlog(corpus, self.dims) < URGENT_BACKLOG;
        if generation == Generation(0) && is_premature {
            return None;
        }
        let Some((codebook, rules)) = codebook.filter(|it| it.is_up_to_date()).zip(rules) else {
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
            || lacks_second_cells(self.dims, rules) && self.has_seen_many(documents, rules)
            || is_outgrown(codebook, corpus)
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
        if 2 * cells >= 3 * rules.trained_cells && !growing && !is_loading {
            return self.retrain(corpus, generation, rules.tolerance, now, stop);
        }
        self.audit(corpus, codebook, rules, now, stop)
    }

    /// Whether half of so many rows may have trained a codebook with these rules.
    fn has_seen_many(&self, documents: usize, rules: Rules) -> bool {
        (documents as f64) < SEEN_MATTERS * sampled_rows(self.dims, rules.trained_cells) as f64
    }

    /// Plans the rest of a move, of which so many shares are done. `added` documents have come since the last step.
    fn plan_move(&mut self, corpus: &dyn Corpus, generation: Generation, moved: u16, added: usize) {
        let documents = corpus.documents() as usize;
        // New puts go to the new generation, so only the rows that were there at first have to move.
        let known = self.moving.filter(|&(own, _)| own == generation && moved > 0);
        let moving = known.map_or(documents, |(_, rows)| rows);
        self.moving = Some((generation, moving));
        let usual = MOVE_BYTES / row_width(self.dims);
        let least = if is_overfull(corpus, self.dims, 0) {
            BRAKED_STEP * usual
        } else if cell_backlog(corpus, self.dims) >= URGENT_BACKLOG {
            URGENT_STEP * usual
        } else {
            usual
        };
        // During a bulk load each step waits behind the backlog, so steps grow to outpace the load.
        let rows = (4 * added).clamp(least, LONGEST_STEP * usual);
        let all = usize::from(Assignment::SHARES);
        let shares = (rows * all / moving.max(1)).max(1);
        let step = |first: usize| Directive::Move { generation, below: (first + shares).min(all) as u16 };
        self.later_steps = (usize::from(moved)..all).step_by(shares).rev().map(step).collect();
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
        let cells = cells_for(self.dims, documents);
        let (mut sample, rows) = (Sample::new(self.dims), sampled_rows(self.dims, cells));
        corpus.sample(rows, &mut sample);
        corpus.newest(rows / FRESH_SHARE, &mut sample);
        if documents == 0 {
            sample.push_blank();
        }
        let is_urgent = cell_backlog(corpus, self.dims) >= URGENT_BACKLOG;
        let plan = k_means::QUICK.on(if is_urgent { self.crew } else { Crew::ALONE });
        // An outgrown codebook may never have been audited. With its tolerance of 0, the new cells would save nothing.
        let tolerance = if is_urgent {
            FirstTolerance::Measured(corpus.slots())
        } else {
            FirstTolerance::Inherited(tolerance)
        };
        // A smaller codebook is given up once a load has brought enough rows for the largest.
        let full_sample = sampled_rows(self.dims, cells_for(self.dims, usize::MAX));
        let stop = &|| stop() || (documents + 1..=corpus.documents() as usize).contains(&full_sample);
        let directive =
            install(last.retrained(), sample, (cells, plan), (documents, tolerance), &mut self.random, stop)?;
        (self.drifted, self.trained_at, self.next_look) = (false, Some(now), now);
        self.plan_move(corpus, last.retrained(), 0, 0);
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
        // They are counted before the trial, since the settler works on meanwhile.
        let strays = corpus.strays(0, &mut Sample::new(self.dims));
        let measured = Measured { generation, at: now, documents, strays };
        if let Some(Measured { at: then, .. }) = self.measured.filter(|last| !last.is_outdated_by(measured)) {
            if !self.unmeasured || now < then + pause {
                return None;
            }
            if now < then + SHORTEST_CALM_PAUSE.max(pause * CALM_PAUSE_TIMES) {
                // Settled rows are the ones that fit worst, so they would pass for a drift.
                let mut written = Sample::new(self.dims);
                corpus.newly_written(rows / FRESH_SHARE, &mut written);
                let mut written = written.split().1;
                written.assign(codebook.centroids(), stop)?;
                if !written.has_drifted(codebook, SLIGHT_DRIFT) {
                    return None;
                }
            }
            fresh.assign(codebook.centroids(), stop)?;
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
        let has_seen_many = self.has_seen_many(documents, rules);
        let trial =
            Trial::run(corpus, codebook, (&sources, fresh.len()), has_seen_many, &mut self.random, stop)?;
        // Another trainer may have begun a move, and then the rows' cells were not all this codebook's.
        if corpus.assignment().0.newest().trained() != generation {
            return None;
        }
        (self.measured, self.unmeasured) = (Some(measured), false);
        if trial.worst_shortfall(rules.tolerance) > ALARM_SHORTFALL {
            return Some(Directive::Tolerate { generation, tolerance: trial.fit() });
        }
        // Long rows never settle, and the settler leaves a few others.
        let unsettled = strays.saturating_sub(CALM_STRAYS.among(documents)) as f64 / documents as f64;
        let wariness = (1.0 - (unsettled - long_share).max(0.0) as f32).powi(UNSETTLED_POWER);
        let tolerance = trial.part_of_fit(wariness);
        let saves = trial.cost(tolerance) < (1.0 - WORTHWHILE_SAVING) * trial.cost(rules.tolerance);
        saves.then_some(Directive::Tolerate { generation, tolerance })
    }
}

impl Policy for Trainer {
    fn decide(&mut self, corpus: &dyn Corpus, now: Duration, stop: &dyn Fn() -> bool) -> Option<Directive> {
        self.step(corpus, now, stop)
    }

    fn follow_up(&mut self) -> Option<Directive> {
        self.later_steps.pop()
    }

    fn backlog(&self, corpus: &dyn Corpus) -> f64 {
        let newest = corpus.assignment().0.newest().trained();
        let is_audited = self.measured.is_some_and(|measured| measured.generation == newest);
        let of_audit = if is_audited { 0.0 } else { UNAUDITED_BACKLOG.min(scan_backlog(corpus, self.dims)) };
        cell_backlog(corpus, self.dims).max(of_audit)
    }
}

/// The backlog of an index if every search scans all its rows.
fn scan_backlog(corpus: &dyn Corpus, dims: usize) -> f64 {
    URGENT_BACKLOG * corpus.documents() as f64 * row_width(dims) as f64 / URGENT_BYTES as f64
}

/// How many documents the oldest codebook that still has rows is good for. Nothing, if it has as many cells as any.
pub(super) fn oldest_capacity(corpus: &dyn Corpus, dims: usize) -> Option<usize> {
    let (assignment, codebooks) = corpus.assignment();
    capacity(codebooks.get(&assignment.generations()[0]).map(AsRef::as_ref), dims)
}

fn capacity(codebook: Option<&Codebook>, dims: usize) -> Option<usize> {
    // Added cells do not count, since only the strays of their time were filed in them.
    let trained_cells =
        |codebook: &Codebook| codebook.rules().map_or(codebook.cells(), |it| it.trained_cells);
    let cells = codebook.map_or(1, trained_cells);
    let most_cells = cells_for(dims, usize::MAX);
    let in_cells = (OUTGROWN * ROWS_A_CELL * cells).min(sampled_rows(dims, most_cells));
    (cells < most_cells).then(|| in_cells.max(URGENT_BYTES / row_width(dims)).max(LEAST_ROWS))
}

/// How far an index has outgrown the oldest codebook that still has rows.
pub(super) fn cell_backlog(corpus: &dyn Corpus, dims: usize) -> f64 {
    let backlog = |capacity| URGENT_BACKLOG * corpus.documents() as f64 / capacity as f64;
    oldest_capacity(corpus, dims).map_or(0.0, backlog)
}

/// Whether a codebook is so small for its index that it will be replaced in haste.
pub(super) fn is_outgrown(codebook: &Codebook, corpus: &dyn Corpus) -> bool {
    capacity(Some(codebook), codebook.dims()).is_some_and(|capacity| corpus.documents() as usize >= capacity)
}

/// Training time grows with dimensions times cells squared, so wider vectors get fewer cells. But only
/// a few fewer: with more clusters than cells, a search of wide vectors has to scan nearly every row.
fn cells_for(dims: usize, documents: usize) -> usize {
    let width = row_width(dims).max(64);
    let most = (MOST_CELLS.pow(4) * 64 / width).isqrt().isqrt().min(TRAINING_BYTES / width / ROWS_A_CELL);
    let most = most.next_multiple_of(BLOCK_CELLS);
    // Only a full sample makes the largest codebook, since that one is kept however the index grows.
    let limit = if documents < sampled_rows(dims, most) { most - BLOCK_CELLS } else { most };
    (documents / ROWS_A_CELL).max(1).next_multiple_of(BLOCK_CELLS).min(limit)
}

fn sampled_rows(dims: usize, cells: usize) -> usize {
    (cells * SAMPLED_ROWS_A_CELL).min(TRAINING_BYTES / row_width(dims))
}
