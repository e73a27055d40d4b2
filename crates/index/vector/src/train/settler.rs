//! The policy that keeps strays few: it adds cells where they gather, and settles the rest in the nearest.
//!
//! It works apart from the [`super::Trainer`], so that a long training never holds it up.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};

use super::{
    Brake, Corpus, DRIFT, MOVE_BYTES, Policy, Sample, Stop, k_means, new_cells::NewCells, quantile,
    trainer::is_outgrown,
};
use crate::{
    Assignment, Crew, Directive, Generation,
    dense::{promised_share, row_width},
    kernel::BLOCK_CELLS,
};

/// How many strays there may be: `rows`, or one row in `one_in` if that is more.
pub(super) struct Allowance {
    pub rows: usize,
    pub one_in: usize,
}

impl Allowance {
    pub fn among(self, documents: usize) -> usize {
        self.rows.max(documents / self.one_in)
    }
}

/// Every search scans the strays, so they are kept few.
pub(super) const CALM_STRAYS: Allowance = Allowance { rows: 4096, one_in: 2500 };
/// While new rows are unlike the centroids, there may be more. Scanning them costs far less than finding them in cells
/// that fit them badly, and the more there are, the better the cells that they make.
const DRIFTING_STRAYS: Allowance = Allowance { rows: 65_536, one_in: 50 };
/// During a move, one row in this many may be a stray besides.
const MOVING_STRAYS: usize = 200;
/// A backlog of strays is settled in about this many steps.
const MOST_STEPS: usize = 16;
const NEWEST_ROWS: usize = 1024;
/// So many strays tell what share of them are too long to settle, to within a hundredth.
const MEASURED_STRAYS: usize = 4096;
/// Bounds the rows that new cells are trained on, and so the time that it takes: a few seconds.
const SAMPLE_BYTES: usize = 12 << 20;
const ROWS_A_CELL: usize = 16;
/// A row gains by a new cell if its distance falls to this part of what it was.
const GAIN: f32 = 0.8;
/// A cell is added if this many rows gain by it, as fewer would be chance.
const LEAST_GAINING: usize = 4;
/// They must also be one in this many of a partition's share of the candidates: every put and search pays for a cell,
/// and fewer could not spoil a list.
const GAINING_ONE_IN: usize = 6;

pub struct Settler {
    dims: usize,
    random: StdRng,
    planned: VecDeque<Directive>,
    crew: Crew,
    /// How many strays were last found too long for their cells, and the generation of those.
    long_strays: Arc<AtomicUsize>,
    long_under: Generation,
}

impl Settler {
    pub fn new(dims: usize, seed: u64) -> Self {
        Self {
            dims,
            random: StdRng::seed_from_u64(seed),
            planned: VecDeque::new(),
            crew: Crew::ALONE,
            long_strays: Arc::default(),
            long_under: Generation(0),
        }
    }

    /// Lets it make cells with this crew while strays are a backlog.
    pub fn with_crew(self, crew: Crew) -> Self {
        Self { crew, ..self }
    }

    /// It holds only while this settler and a trainer are being stepped.
    pub fn brake(&self) -> Brake {
        Brake { dims: self.dims, long_strays: self.long_strays.clone() }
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
        // Rows that settled in an outgrown codebook's cells would be harder to find, and would soon move again.
        let codebook = codebooks.get(&generation).filter(|codebook| !is_outgrown(codebook, corpus))?;
        let rules = codebook.rules()?;
        // A move makes strays of a small subject's rows one by one, and they need room to gather.
        let moving = assignment.moved().map_or(0, |_| documents / MOVING_STRAYS);
        let limit = |allowance: Allowance| allowance.among(documents) + moving;
        // Rows that are too long for their cells do not settle, so they do not count. The trainer sees to it that they stay few.
        let all = corpus.strays(0, &mut Sample::new(self.dims));
        let is_known = std::mem::replace(&mut self.long_under, generation.trained()) == generation.trained();
        let known_long = if is_known { self.long_strays.load(Ordering::Relaxed).min(all) } else { 0 };
        self.long_strays.store(known_long, Ordering::Relaxed);
        if all - known_long <= limit(CALM_STRAYS) {
            return None;
        }
        let mut newest = Sample::new(self.dims);
        corpus.newest(NEWEST_ROWS, &mut newest);
        newest.assign(codebook.centroids(), stop)?;
        let has_drifted = newest.has_drifted(codebook, DRIFT);
        let most = limit(if has_drifted { DRIFTING_STRAYS } else { CALM_STRAYS });
        if all - known_long <= most {
            return None;
        }
        let crew = if all > DRIFTING_STRAYS.among(documents) { self.crew } else { Crew::ALONE };
        let sampled = |rows| {
            let mut strays = Sample::new(self.dims);
            corpus.strays(rows, &mut strays);
            strays.assign_on(crew, codebook.centroids(), stop).map(|()| strays)
        };
        let short = (all as f64 * sampled(MEASURED_STRAYS)?.without_long(codebook).1) as usize;
        self.long_strays.store(all - short, Ordering::Relaxed);
        // Rows on new subjects may get cells as long as they are.
        let count = if has_drifted { all } else { short };
        if count <= most {
            return None;
        }

        let strays = sampled(SAMPLE_BYTES / width)?;
        let mut strays = if has_drifted { strays } else { strays.without_long(codebook).0 };
        let mut fits = strays.fits(codebook.centroids());
        let least_gaining = LEAST_GAINING.max(promised_share(corpus.slots()) / GAINING_ONE_IN);
        let mut cells = NewCells::new(codebook);
        let tried = (strays.len() / ROWS_A_CELL).min(cells.room()) / BLOCK_CELLS * BLOCK_CELLS;
        if tried > 0 {
            k_means::centroids(&mut strays, tried, k_means::THOROUGH.on(crew), &mut self.random, stop)?;
            strays
                .members()
                .iter()
                .for_each(|rows| cells.consider(&strays, rows, &mut fits, (GAIN, least_gaining)));
        }
        self.planned.extend(cells.directive(&mut self.random));
        // Those that fit worst stay. Rows on a subject that comes slowly can thus gather until they make a cell.
        let least_fit = quantile(&mut fits, most as f64 / 2.0 / count as f64).min(rules.least_fit);
        let shares = usize::from(Assignment::SHARES);
        // Settling goes on all the time, so its steps are usually shorter than those of a move.
        let rows = (count / MOST_STEPS).clamp(MOVE_BYTES / 4 / width, 2 * MOVE_BYTES / width);
        let step = (rows * shares / count).max(1);
        self.planned.extend((0..shares).step_by(step).map(|first| Directive::Settle {
            generation,
            shares: first as u16..shares.min(first + step) as u16,
            least_fit,
        }));
        Some(())
    }
}

impl Policy for Settler {
    fn decide(&mut self, corpus: &dyn Corpus, _: Duration, stop: &dyn Fn() -> bool) -> Option<Directive> {
        self.step(corpus, stop)
    }

    fn follow_up(&mut self) -> Option<Directive> {
        self.planned.pop_front()
    }

    fn backlog(&self, corpus: &dyn Corpus) -> f64 {
        stray_backlog(corpus, self.dims)
    }
}

/// The strays, as a multiple of what even a drift may leave.
pub(super) fn stray_backlog(corpus: &dyn Corpus, dims: usize) -> f64 {
    corpus.strays(0, &mut Sample::new(dims)) as f64
        / DRIFTING_STRAYS.among(corpus.documents() as usize) as f64
}
